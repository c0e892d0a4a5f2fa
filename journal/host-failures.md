# Starting on a host whose network, DNS or clock is not ready

## DNS

`getaddrinfo` ran on the main thread, once per peer, so a silent server blocked the start and SIGTERM for 50 s. A timeout
around it would end the blocking, but a node whose own name is in DNS would still have no address to bind, and a crash
during a DNS outage would cost a replica until the outage ended. So lookups run on threads of their own, and their results
are cached in the data directory. A start waits 10 ms for fresh answers, which is 5 of the 50 periods of a rejoin. A cached
own address is used only if the host can still bind it. Otherwise a node with a slow resolver and a changed address would
exit before each lookup had finished, and never correct its cache.

## Segmentation

`EINVAL` means either that the route cannot segment or that it is a blackhole. The node took it for the first and cleared the
socket's segment size for good. Setting the option again later would race with other workers, one of which could then send 44
datagrams as one. The option now stays, and an unsegmented send overrides it with a control message. Segmentation is
suspended only if such a send succeeds where the segmented one failed, and only for 1,000 sends.

## Exit statuses

A new status for permanent errors would have needed a marker on every refusal, present and future. Instead 2 keeps its
meaning of bad input, which covers usage errors too, and the few system calls of a start, and everything after it, give 75.

## Waiting for the clock

`time-sync.target` waits for nothing unless a wait service is enabled. `chrony-wait.service` would start chrony on a PTP host,
and `systemd-time-wait-sync.service` has no timeout, so a failed time server would keep a site off. An `ExecStartPre` would
delay every restart after a crash while the clock is unsynchronized. Hence a unit of our own that runs once per boot.

## Locking memory

`mlockall(MCL_CURRENT)` after the start would read in the unused part of each 64 MiB heap, and `MCL_FUTURE` under a finite
limit makes allocations fail. The node locks its program first, then sets `MCL_FUTURE | MCL_ONFAULT`, and does so only without
a limit. Time from `exec` to running for a replica of 200 loops with 4 workers, in the dev profile on a loaded machine,
as the medians of three series of 30 alternating starts:

| | Time, ms | Slowest, ms | Resident, MiB |
|---|---|---|---|
| Not locked | 44.2, 43.7, 44.5 | 68 | 80.2 |
| Locked | 45.9, 45.7, 45.7 | 87 | 85.5 |

The first version measured 34 ms against 48, with less resident memory than without the lock. That was a defect: under
`MCL_ONFAULT` the kernel ignores `MAP_POPULATE`, so the workers would have taken the record rings' page faults.
