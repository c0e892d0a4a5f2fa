# Scaling out on separate machines

The aim was 10,000 loops at the shortest period that a tunnelled network holds. `docs/scaling.md` has the machines and the
results, which are from `3ea74f0`; the last section here has their details. The sections before the repeats are about version 0.1.0: its
results are from `952825f`, and the search below and the packet counts from `bf37023`.

## Finding the period

No fault. One window of 10 to 20 s soon after the cold start, unless the row says otherwise.

| Replica hosts | Sites | Period | Missed | Slots with a recovery ballot | Sent per replica host |
|---|---|---|---|---|---|
| 16 | 8 | 128 ms | 95,310 of 783,442 | Over 15% | 266 to 375 Mbit/s |
| 16 | 8 | 256 ms | 0 of 584,257 | About 12% | 118 to 133 Mbit/s |
| 16 | 32 | 256 ms | 41 of 470,862 | 8.4% | 123 Mbit/s |
| 32 | 32 | 128 ms | 10,917 of 938,724 | 8.3% | 127 Mbit/s |
| 32 | 32 | 160 ms | 3,376 of 938,040 | 4.1% | 86 Mbit/s |
| 32 | 32 | 192 ms | 125 of 782,533 | 1.9% | 66 Mbit/s |
| 32 | 32 | 256 ms | 0 of 3,914,244, in five windows | 0.3% | 45, later 38 Mbit/s |

- Wrong guess: that the sensor nodes' bursts caused the recovery ballots. Four times as many sites changed little. The
  share follows loops per host divided by the period: 16 hosts at 256 ms equal 32 at 128 ms. On the one replica examined,
  94% of the late hops came from other replicas, and no socket or queue had dropped a packet.
- Wrong guess: that a period which holds without a fault also holds with one. With 3 replicas every hop is on the critical
  path: 192 ms went from no miss to 5,720 in 19 s.
- 256 ms had no miss in 12 windows of the size comparison, and then four bursts in the fault run, two of them with all
  replicas up. The last coincided with `preflight` on three hosts. The cause of the late hops was not found.
- Each period had one fault run, and all three are reported. Nothing between 256 and 384 ms was tried, nor a fault with
  16 hosts.

## Digests need a quiet network

A start or one differing observation turns readings on for 256 periods. At 0.3% of slots in recovery, the traffic fell
only from 1,144 to about 975 bytes per decision once the first 256 periods had passed, against 710 with digests alone.
Readings make the first round 2.3 times as large, so on a link that is short of bandwidth they may prolong the lateness
that turned them on. That feedback was not tested; a run with a small `readings_periods` would show it.

## Comparing sizes

The machines differ by up to a factor of 2, which would swamp a limit of 20% if the small fleet used only some of them. So
every size used all 32 replica hosts, split into independent fleets. When the host count is a multiple of 4, the round
robin puts each host in one fixed group of 4, so it has 3 replica peers at every size. Other counts were not measured.

All windows lie within the first 256 periods, and so have readings. Later windows of the 256 ms row above gave 7 to 9% more
loops per core. Start-up is noisy: the slowest host took 2.0 s for 1,252 loops, and the two starts with about 2,500 loops
took 2.4 to 4.7 s, which is more than proportional. Those were early starts on fresh virtual machines, so first use of their
memory is the suspect; it was not confirmed.

In the packet count's second window, 3,000 of 187,000 deadlines were missed. Each host stopped its nodes as its own window
ended, up to half a second before the others, which probably explains them. The counts are per decision.

## What broke

Placement, reloads, replacement, merging and checking worked unchanged with 32 sites. At 128 ms on 16 hosts, `status` ended
with "Healthy" while a tenth of the deadlines were missed, because every replica voted. Its last line now totals the recent
misses. The exit status still ignores them: `--wait-s` would otherwise wait out the cold start's misses for 10 s, and fail
on any network with an occasional late hop.

## Results of version 0.1.0

The delay bound was an eighth of the period, without a sensor delay. The outages lasted 17 to 35 s, and every miss had a
late hop as its cause. Merging and checking 3.7 GB took 26 s on 8 vCPUs.

| Round trip, by `preflight` | Median | p99 |
|---|---|---|
| Idle | 1.6 to 2.8 ms | 2.9 to 7.9 ms |
| Under 10,016 loops at 256 ms | 1.5 to 7.4 ms | 14 to 54 ms |

| Period | Deadlines | Missed | Before, during, after the outage | Stale inputs | Rejoin | Violations | Unverified checks |
|---|---|---|---|---|---|---|---|
| 192 ms | 4,437,088 | 5,876 (1,324 ppm) | 0, 5,720, 156 | 6,242 (1,407 ppm) | 11 periods | 0 | 121,966 |
| 256 ms | 3,365,376 | 4,007 (1,191 ppm) | 866, 1,656, 1,485 | 501 (149 ppm) | 7 periods | 0 | 69,586 |
| **384 ms** | 2,814,496 | **0** | 0, 0, 0 | **0** | 4 periods | 0 | 42,382 |

| Replica hosts | Loops | Loops per core, replicas | With sensor and actuator nodes | Replica's memory | Sockets | Median start-up |
|---|---|---|---|---|---|---|
| 4 | 1,252 | 1,382 to 1,415 | 1,100 to 1,120 | 415 to 417 MiB | 103 | 0.32 to 1.05 s |
| 8 | 2,504 | 1,408 to 1,438 | 1,110 to 1,132 | 415 to 416 MiB | 103 | 0.32 to 0.38 s |
| 16 | 5,008 | 1,405 to 1,473 | 1,089 to 1,134 | 415 to 417 MiB | 103 | 0.32 to 0.36 s |
| 32 | 10,016 | 1,454 to 1,491 | 1,115 to 1,145 | 415 to 416 MiB | 103 | 0.33 to 0.41 s |

The best and the worst run differed by 8%, and the tunnel took 0.09 cores per replica host. An actuator node had 43 MiB
with 4 replica hosts and 54 MiB with 20.

## The repeat at `31249c3`

The same layout on fresh virtual machines, with chrony (offsets within 0.8 ms). The delay bound was a tenth of the period,
so `init` wrote a sensor delay of 15%. The versions did not alternate, and the machines and these settings differ, so the
gain over 0.1.0 cannot be attributed to the code alone. Every run is below or in `docs/scaling.md`, and none was repeated.

Sizes, in the order of the runs, over periods 90 to 140 after the start. None of about 500,000 deadlines per run was missed.
Start-up is the time from the creation of a replica's process to its `is running` line.

| Replica hosts | Loops per core, replicas | With sensor and actuator nodes | Start-up in s, median / slowest |
|---|---|---|---|
| 4 | 1,734; 1,678; 1,707 | 1,336; 1,311; 1,334 | 1.28 / 1.55; 0.84 / 1.08; 0.68 / 0.87 |
| 8 | 1,753; 1,750; 1,722 | 1,340; 1,340; 1,321 | 0.74 / 1.44; 0.80 / 0.97; 0.65 / 0.96 |
| 16 | 1,817; 1,750; 1,735 | 1,364; 1,332; 1,319 | 0.80 / 1.17; 0.80 / 1.00; 0.60 / 0.80 |
| 32 | 1,835; 1,843; 1,765 | 1,370; 1,381; 1,338 | 0.75 / 1.05; 0.76 / 1.00; 0.58 / 0.84 |

Start-up took twice as long as that of 0.1.0. It fell with the age of the machines, whatever the size, to medians of 0.36
to 0.53 s in the later runs, so the machines are the suspect again; that was not confirmed. Logs were copied from all hosts
during the first window. The hypervisor took 0.03 to 0.10 cores per replica host.

The search, with 32 replica hosts and no fault, over periods 110 to 210:

| Period | Missed | Slots with a recovery ballot | Sent per replica host |
|---|---|---|---|
| 192 ms | 0 of 1,001,600 | 0.03% | 58 Mbit/s |
| 160 ms | 0 of 1,001,366 | 0.05% | 70 Mbit/s |
| 128 ms | 0 of 995,468 | 0.48% | 90 Mbit/s |
| 96 ms | 2,868 of 1,001,600 | 2.5% | 132 Mbit/s |
| 128 ms, periods 110 to 310, with `preflight` on 8 hosts | 0 of 2,003,200 | 0.23% | 81 Mbit/s |

- Short votes do not explain these rows: in the first 256 periods a replica sends readings, at about 1,117 bytes per
  decision. The share of recovery ballots is what fell, from 8.3% to 0.48% at 128 ms. The sensor delay is the likely cause;
  no run without it was made.
- The fault runs were at 128, 192 and 160 ms, in that order. Each machine was destroyed about 200 periods after the start.
  `replace` ran beforehand on a copy of the configuration, which every host installed and reloaded 22 s after the fault.
- The 252 misses at 128 ms are one period each of 4 shards at 4 sites. The actuators' counters had them within the 1.3 s
  before a sample that preceded the request to destroy the machine by 0.1 s. The cause of those late hops was not found.
- The checker listed 105,993, 65,329 and 36,074 `out_of_range` drops at 128, 160 and 192 ms. At 192 ms about 34,000 were the
  new replica's. They were not examined further.
- A mistake: the first merge at 192 ms had two copies of the new replica's recording. `merge` accepted all 97 without a
  warning, and `check` reported 260,430 unverified checks and 70,267 drops, with the same misses and no violation. The
  documented row is from a second merge of the same run without the copy. `merge` now refuses a copy.
- `preflight` at 128 ms failed on 36 of 96 idle nodes, for 63 of 2,720 links; all 96 probed at once. Under load it failed on
  all 8 replicas, for 126 of 344 links, in a run without a miss. The median link had a median round trip of 2.4 ms idle and
  2.2 ms under load, and a p99 of 7.0 and 21 ms.
- Not repeated: the memory and sockets of a replica with 200 or 2,504 loops.

## The repeat at `3ea74f0`

The same layout and settings on fresh virtual machines (clock offsets within 1 ms). The first loaded `preflight` run and the
first run of 32 hosts gave no figures and were repeated: the script assumed the actuator's metrics port 7501, but with 32
sites `init` puts that node at 7600. So the idle `preflight` ran twice. Nothing else was repeated, and 96 ms was not run.

| Replica hosts | Loops per core, replicas | With sensor and actuator nodes | Start-up in s, median / slowest |
|---|---|---|---|
| 4 | 1,612; 1,558; 1,549 | 1,256; 1,199; 1,193 | 0.70 / 0.95; 0.69 / 0.90; 0.26 / 0.56 |
| 8 | 1,688; 1,604; 1,627 | 1,303; 1,226; 1,238 | 0.28 / 0.87; 0.28 / 0.81; 0.29 / 0.61 |
| 16 | 1,685; 1,668; 1,639 | 1,268; 1,252; 1,224 | 0.27 / 0.91; 0.30 / 0.78; 0.30 / 0.68 |
| 32 | 1,724; 1,630; 1,705 | 1,269; 1,223; 1,252 | 0.86 / 1.16; 0.30 / 0.85; 0.27 / 0.59 |

- Replicas averaged 7% fewer loops per core than at `31249c3`. The commits did not alternate and the machines differ, so a
  regression is neither shown nor excluded. Stolen time was 0.04 cores per host in the first round, and then 0.07 to 0.09.
- Idle `preflight` passed on 28 and then 4 of 32 replicas. Their failing links all ended at one replica host in the first
  run, and at two sites in the second. Under load, 144 of 344 links failed, and 0 of 2,003,200 deadlines were missed.
- The fault runs at 128, 160 and 192 ms had no miss, but the first two had little margin: the largest latencies were 121,
  155 and 125 ms. They had 61,176, 13,720 and 3,921 recovery ballots.
- The new replica had 75,563, 61,547 and 53,024 `out_of_range` drops, all in its first 3 periods. Of these, 11,268, 7,512 and
  3,756 came from sensor nodes: exactly 3, 2 and 1 periods of frames, too old after the start-up of 1 s. Another 54,942,
  46,850 and 40,850 came from its 3 peers about equally in the first period, and the rest mostly from one or two peers during
  catch-up. A drop record has no message type. By the code, they are probably votes queued before a checkpoint was
  installed, and then replies outside the slot window. The other replicas' 15,122, 2,434 and 6,241 were not examined.
- At 192 ms the new replica dropped 27 datagrams of the correct `replica4` as `excessive`, on 4 shards in its second period.
  So catch-up can exceed the lead in `fairness.rs`. Every loop had rejoined by the end of that period.
- Removed from `docs/scaling.md`, as figures of 0.1.0: a replica had 76 MiB and 23 sockets for 200 loops, and 820 MiB and
  203 sockets for 2,504.
