# A replica's resident memory

Three runs had shown growth without a known cause: [under commands](fleet-at-size.md#memory), over [program switches](switching-programs.md#measurements), and over changes by `apply`.

## Measurements

These are single runs of `scripts/measure-commands` (200 loops, a command, a `status` and a scrape every 0.7 s) and `scripts/measure-changes` (4 loops), side by side on 4 cores of a loaded host, at 50 ms.
The development build has 78 to 89 MiB of mapped files. `flight_recorder.memory_mib` is 1 unless stated. `/proc/PID/pagemap` and the chunk headers in `/proc/PID/mem` gave each arena's resident and allocated size.

| Workload | Variant | Resident MiB |
|---|---|---|
| Commands | Before the fix | 137 after 0.5 minutes, 150 after 2.5, 152 from 5.5 to 7.5 |
| | `MALLOC_ARENA_MAX=1` | 133 after 0.5 minutes, 138 after 5 |
| | The default `M_TOP_PAD` after the start | 141 after 1 minute, and stopped |
| | **With the fix** | 137 after 0.5 minutes, 141 from 4 to 7 |
| | With the fix and the default recorder | 148 after 2 minutes, beside 138 |
| `--switch --module` | Before the fix | 88, 105 after 50 changes, 107 after 200, 102 after 2 idle minutes |
| | `MALLOC_ARENA_MAX=1` | 88, 99 after 50 changes |
| | **With the fix** | 88, 100 after 50 changes, 103 after 200, 97 after 2 idle minutes |
| `apply` | Before the fix | 88, then 94, 94 and 95 after 50, 100 and 150 changes |

## The shares

No leak showed. Under commands the threads' arenas had 42 MiB resident and 11 MiB allocated. After more than 200 switches and 2 idle minutes they had 4 MiB allocated, and after more than 150 `apply`s 4.5 MiB.

- **Connections' arenas.** Seven or more arenas each kept 1.5 MiB under commands, with almost nothing allocated. This is the share that multiplies the largest request by the number of arenas.
- **Lasting threads.** Each keeps its own peak. The two largest arenas had 11 and 8 MiB with 200 loops, with or without the fix.
- **The flight recorder** took 10 MiB more by default, for 60 s of 200 loops at 50 ms. Shorter periods reach `memory_mib`. Incidents that wait for the disk may take as much again.
- **Compiled controllers** stay for up to 2 minutes after their last use. Their mappings outside the arenas took about 5 MiB.

## The fix

`malloc_trim` shrinks only the main heap's end. `free` would shrink the others, but `M_TOP_PAD` prevents it, and the kernel refuses its `madvise` for locked pages. So a connection's thread now allocates 32 MiB from the
end of its arena before it exits, discards those pages with `MADV_DONTNEED_LOCKED`, and frees the block. It holds no allocator lock during that call. One arena for all threads saves about as much, but workers would share its lock.

## What remained

Free pages below an allocation that outlives its connection, such as a compiled controller, stay resident: 1 to 1.5 MiB in each of 5 arenas after the switches. So the memory does not return to its level at the start.
The earlier 146 MiB after 1,000 switches fit 3 to 4 MiB in each of many arenas, but that run was not repeated. Runs of hours, a release build and the effect of the `madvise` on deadlines at 2 ms have not been measured.

## After 1,000 changes

A release build of `87ffbafe` ran 1,000 switches on 4 loops at 10 ms. Two idle minutes later `malloc_info` showed 10 MB allocated in the replica, about as much as at its start, and its heaps had 22 MB resident. So that was retention, and
`malloc_trim` from a debugger returned 7 MB of it. The device nodes were the surprise: they grew by 35 kB with each applied edit of the parameters.

| Cause | Change |
|---|---|
| A leak. Each node added the former and the new configured program for the steps in between, and only a replica removes programs | A device node adds none |
| A node trimmed its heaps after `apply`, but not when it dropped a program | It trims after both |
| A controller's pages become the end of the arena of the connection that uploaded it, which `malloc_trim` skips | Twelve threads that exist together each take an unused arena and release its end |

These are single runs of release builds, with resident MiB before the changes and 2 idle minutes after them. The first two changes were measured only together.

| 1,000 changes | Replica | Sensor node | Actuator node |
|---|---|---|---|
| Switches, `87ffbafe`, with `history_s = 10` and from the start | 56.8, about 72 | 52.9, 57.5 | 55.5, 60.5 |
| Switches, with the first two changes | 58.9, 65.0 | 54.6, 55.6 | 57.3, 58.6 |
| Switches, with all three | 59.1, 65.0 | 54.6, 55.9 | 57.2, 59.4 |
| Switches, added and removed loops and sites, and 10 replacements, with all three | 59.2, 74.2 | 54.7, 60.0 | 57.3, 66.0 |

**The third change gained nothing, and is reverted.** The guess about the arenas' ends was wrong, or those arenas are the lasting threads'. The memory still does not return to its level. In the last row the device nodes were 2 to 5 MiB
larger after 900 changes than after 100, and I have not told a leak from retention there.
A later run at `0d68060b` renamed one of 4 loops 1,500 times. From change 300 to change 1,500 the anonymous memory of the sensor node went from 10,100 to 10,280 kB, that of the actuator node from
12,336 to 12,564 kB, and that of a replica from 15,004 to 15,948 kB, with a peak of 17,552 kB in between. So a change by itself leaks at most 0.2 kB on a device node. Added loops and edited parameters were not measured again.

The same runs found two bugs. The recorder took the added programs from the revised configuration, which shares them with the node only if the file has no parameters. After an `apply` or a reload, `replay` so skipped
every switched step. And a masked loop's program counted as unused. Two minutes later no member could step that loop, it got no new checkpoint, and the replacement of a member of its shard waited for ever.

## The soak

`scripts/measure-commands --controller inverter --loop-count 20 --period-us 10000 --command-count 900 --fault-interval-s 15 --changes --module inverter_module.wasm` ran with budgets of 64 MiB for incidents and 32 MiB for the history, on 4 cores of a host with
a load average of 100 to 400. Each figure is the maximum in a tenth of the run.

| Build | `dispatch`: median, p99, maximum | Replica, in MiB | Sensor node | Actuator node |
|---|---|---|---|---|
| `87ffbafe`: 900 confirmed, each in one period, beside 227 changes | 0.30, 0.65, 1.37 s | 98, then 104 to 106 from the fourth tenth on | 71, then 73 | 64, then 65 to 66 |
| With the first two changes: 897 of 900 confirmed, beside 226 changes | 0.30, 0.76, 5.04 s | 93, then 96 to 99, and 102 in the last tenth | 67, then 70 to 71 | 65, then 66 to 68 |
| `7055a201`, for 55 minutes: 825 confirmed, beside 213 changes | 0.31, 0.71, 1.58 s | 84 to 87 | 64, then 57 to 58 | 62, then 50 to 52 |

In the second run, replica2 was down outside its turn while the script faulted another, and 3 commands and 2 `apply`s failed then. Another job on the host had sent SIGTERM to reused process ids in that minute, which is the likely cause.
Open files and threads did not grow. The replica's disk grew by 1 to 3 MiB in each of the last tenths, for the incidents within their budget, the audit log and the artifacts, which stay for 24 h.
