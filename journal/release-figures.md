# Measured figures of versions 0.1.0 and 0.2.0

These are the runs that the manual reported for the first two releases, `8c329d3` (0.1.0) and `27da34a` (0.2.0).
[Performance](../docs/performance.md) has the current figures.

## Busy and small hosts

Version 0.2.0 ran 200 `inverter` loops beside a liar, three times each, alternating with a lower bound: a program that runs only the
unanimous path on real sockets, with the product's controller and cryptography, and without recovery, budgets or a checker.

| | Lower bound | 0.2.0 |
|---|---|---|
| One replica's work per period, with one worker | 256 to 410 us | 760 to 1,340 us |
| p50 with one worker per node; with four | 578 to 604 us; 288 to 304 | 832 to 1,087 us; 310 to 499 |
| Missed on 4 cores | 0 with yielding workers | 71 to 87% |
| Missed while another program interferes for 1% of the time | 27,600 to 32,800 ppm with one worker | 1,900 to 3,700 ppm; 7,000 to 19,000 with 2 to 5% of the CPU time stolen |

## Peers

Medians of three alternating runs of 10 s on one shared 32-core virtual machine, without a fault, in microseconds. Spire 3.0 was
built optimized, with logging off and 5 ms between actions.

| System | Work | p50 | p99 | Later than 2 ms |
|---|---|---|---|---|
| quorumloop 0.1.0 | 1 loop | 201 | 294 | 0 |
| Spire for the Substation, Arbiter | 1 breaker; no input agreement, no state | 456 | 706 | 1 of 5,250 |
| Spire for the Substation, Peer | The same | 1,927 | 2,599 | 40%; its own deadline is 4.167 ms |
| BFT-SMaRt 2.0 | 1 loop; no step | 1,375 (1,020 at best) | 2,039 | 1.1% |
| quorumloop 0.1.0 | 200 loops | 304 | 451 | 0 |
| BFT-SMaRt 2.0 | 200 loops in one request; no step | 1,598 (1,300 at best) | 1,967 | 1.4% |

## One machine

```sh
quorumloop benchmark fleet/ site/      # 3 runs of 60 s per case; without names, the whole matrix
```

Every run has real processes, loopback UDP and the checker on. Figures are raw: no period is excluded, and each cell
lists all three runs. Unless stated otherwise the machine is a virtual one with 32 AMD EPYC vCPUs (family 25) that runs
nothing else, with polling workers. Times are microseconds from the tick to the application.

### Version 0.2.0 against 0.1.0

Commits `ab63361` and `8c329d3` alternated, in runs of 3 to 6 s, with at most 0.4% of the CPU time stolen and no violation. Each row is
`capacity/none` with `--set` for the loops and the faults. The *liar* equivocates, withholds its commits and signs false outputs.
*Contested* adds `divergent_sensor`. Up to 400 loops run `inverter`, and more run `droop`.

| Loops | Fault | Missed ppm | In 0.1.0 | p50 | In 0.1.0 |
|---|---|---|---|---|---|
| 1 | Liar | 0, 0, 0 | 0, 0, 0 | 175, 150, 146 | 145, 138, 141 |
| 200 | None | 0, 0, 0 | 0, 0, 0 | 319, 283, 283 | 303, 259, 255 |
| 200 | Liar | 0, 0, 0 | 0, 0, 0 | 375, 301, 293 | 415, 323, 326 |
| 200 | Contested | 0, 0, 0 | 167, 0, 167 | 1,053, 798, 813 | 1,168, 942, 926 |
| 400, on 4 workers | Contested | 58,893, 1,167, 18,547 | 232,460, 107,452, 24,757 | 1,671, 1,319, 1,431 | 1,815, 1,649, 1,584 |
| 1,000 | Liar | 900, 150, 1,584 | 177,678, 176,024, 178,122 | 887, 670, 659 | 952, 907, 849 |
| 1,000 | Contested | 798,423, 469,456, 449,474 | 894,055, 872,918, 815,825 | | |
| 1,400 | Liar | 105,263, 8,012, 23,619 | 615,732, 649,976, 360,541 | 1,103, 852, 867 | 1,088, 1,161, 978 |
| 2,000 | None | 85,354, 2,490, 3,460 | 938, 3,000, 2,742 | 1,256, 980, 976 | 1,028, 992, 918 |
| 3,000 | Liar | 666,478, 631,735, 612,682 | 867,025, 871,830, 799,980 | | |

Version 0.2.0 is faster beside a liar, and 5 to 11% slower at 200 loops without one. It had at most 75 ppm of stale inputs, not
counting the loops whose sources diverge.

| Cost | Now | In 0.1.0 |
|---|---|---|
| One replica's work per loop and period with a liar, for 1,400 loops at 4 ms, in us | 5.8, 4.2, 5.0 | 8.3, 6.9, 7.4 |
| The same when contested, at 8 ms | 10.2, 8.9, 8.5 | 17.4, 15.4, 14.5 |
| Memory per loop and replica, in kB | 46 in a shard of 64 and 41 in one of 512, by the test `memory` | 265 |
| Longest rejoin in 100 restarts at 200 loops, in periods | 13, 14, 12 | 20, 18, 17 |

The longer periods keep both versions below saturation. The work is that of the column *us per loop*, and includes system calls.
[The journal](shard-core.md#the-converted-core) has the profile.

**All following sections were measured on version 0.1.0**, at commit `3ea74f0`, with 4 workers per node.

**The miss rate depends on the host's other tenants.** They took at most 0.5% of the CPU time, except in the first of the
three runs from Latency on, where they took up to 11%.

### Targets

| | Target | Measured | |
|---|---|---|---|
| Missed, 200 loops, worst fault | 100 ppm | 59 ppm in the worst run; 0 in 17 of 21 | Met |
| The same, long term | 1 ppm, at most 2 in a row | 22 ppm over the worst fault's runs; 3 in a row | **Missed** |
| Missed, one loop, worst fault | 100 ppm | 0 | Met |
| Missed, without a fault | 10 ppm | 0, for 200 loops and for one | Met |
| Stale inputs in those runs | 1,000 ppm | At most 33 ppm | Met |
| p50 with a liar, over `unreplicated` | 150 us | 161, 154, 152 us | **Missed** |
| The same with a 600 us step and 150 us links | 1.10x | 1.03x, 1.01x, 1.02x | Met |
| p50 and p99 against BFT-SMaRt | 1/3 and 1/2 | At most 0.18 and 0.16 | Met |
| 2,000 `droop` loops | 1,000 ppm | 2,938 to 699,002 ppm; 8,853 to 336,539 with a liar | **Missed** |
| A recovery ballot on all 200 loops in every period | On time | No miss without a fault. With one, no miss in 4 runs, and up to 18,283 ppm in 2 on a busier host | **Missed** with a fault |

### 200 loops

`inverter` with uneven load: 3 loops have 100 us of extra step time, and the sensor links of 3 lose 2%. The sensor delay has
its default of 300 us. One replica is faulty throughout; it pauses for 300 ms or restarts once a second. A run has 6 million
deadlines, so one shard that misses one period is 8 ppm. Stale inputs are counted on the loops with healthy sensor links.

| Fault | Missed ppm | Most in a row | Stale ppm | p50 | p99 | Probe ppm | Largest share of the misses |
|---|---|---|---|---|---|---|---|
| None | 0, 0, 0 | 0 | 25, 0, 0 | 385, 267, 267 | 558, 375, 387 | 1,933, 0, 0 | |
| Crash | 0, 0, 0 | 0 | 0, 0, 0 | 350, 272, 272 | 517, 436, 427 | 0, 33, 0 | |
| Equivocation and false outputs | 25, 8, 0 | 1 | 0, 0, 0 | 351, 323, 313 | 502, 506, 492 | 33, 0, 0 | Decision, `replica2` |
| Equivocation without proof | 59, 0, 8 | 3 | 8, 0, 0 | 450, 355, 376 | 673, 623, 666 | 0, 0, 33 | Observation, `replica2` |
| Withholding | 0, 0, 0 | 0 | 0, 0, 0 | 318, 262, 280 | 438, 379, 395 | 33, 0, 0 | |
| Flood of 100,000 datagrams/s | 0, 0, 0 | 0 | 0, 0, 0 | 324, 273, 268 | 454, 391, 382 | 0, 0, 0 | |
| Pause | 0, 0, 0 | 0 | 0, 0, 0 | 277, 267, 265 | 399, 385, 381 | 0, 0, 0 | |
| Restart | 0, 0, 0 | 0 | 0, 0, 0 | 273, 263, 271 | 387, 372, 386 | 0, 0, 0 | |

*Probe* is the share of periods in which a thread alone on another core lost half a period. No miss coincided with such a
stall. A liar that leaves no proof is the worst fault, because it turns a delay of one correct replica into
[recovery ballots](slow-hosts.md). The slowest rejoin took 20 periods after a restart and 4 after a pause.

Against `baseline` (commit `1f0a346`), in alternating runs of 10 s:

| Case | Missed ppm, `baseline` | Now | p50, `baseline` | Now |
|---|---|---|---|---|
| `fleet/none` | 852, 528, 198 | 0, 0, 0 | 571, 523, 448 | 368, 328, 298 |
| `fleet/liar` | 58,048, 6,336, 7,198 | 29, 0, 0 | 612, 555, 487 | 373, 314, 308 |
| `latency/liar` | 12,682, 1,040, 100 | 50, 0, 0 | 492, 430, 367 | 356, 288, 291 |

### One loop

Six processes for one loop, with 2 workers each and no sensor delay. Two cases ran at a time, on 16 cores each. A run has
30,000 deadlines, so one miss is 33 ppm. The slowest rejoin took 5 periods.

| Fault | Missed ppm | Stale ppm | p50 | p99 |
|---|---|---|---|---|
| None | 0, 0, 0 | 0, 0, 0 | 130, 132, 135 | 172, 175, 182 |
| Crash | 0, 0, 0 | 0, 0, 0 | 134, 134, 139 | 190, 182, 188 |
| Equivocation and false outputs | 0, 0, 0 | 0, 0, 0 | 141, 131, 143 | 214, 181, 200 |
| Equivocation without proof | 0, 0, 0 | 0, 0, 33 | 143, 144, 161 | 204, 200, 209 |
| Withholding | 0, 0, 0 | 0, 0, 0 | 132, 127, 138 | 186, 177, 185 |
| Flood of 100,000 datagrams/s | 0, 0, 0 | 0, 0, 0 | 136, 130, 134 | 296, 255, 251 |
| Pause | 0, 0, 0 | 0, 0, 0 | 139, 133, 134 | 195, 184, 180 |
| Restart | 0, 0, 0 | 0, 0, 0 | 138, 136, 134 | 184, 177, 177 |

### Latency and the roofline

`latency/`: 200 loops with even load, runs of 10 s. *Stolen* is the host's share of the CPU time.

| Case | p50 | p99 | Missed ppm | Stale ppm | Stolen % |
|---|---|---|---|---|---|
| Liar | 390, 290, 303 | 1,312, 451, 468 | 34,032, 0, 0 | 600, 0, 0 | 5.2, 0, 0 |
| Liar, `sequential` | 539, 290, 310 | 1,572, 447, 493 | 45,877, 0, 0 | 4,533, 0, 0 | 10.8, 0, 0 |
| `unreplicated` | 229, 136, 151 | 413, 178, 247 | 305, 0, 0 | 150, 0, 0 | 0.4, 0, 0 |
| `droop`, no fault | 396, 281, 288 | 788, 399, 409 | 3,825, 0, 0 | 1,950, 0, 0 | 4.7, 0, 0 |

The inverter's step takes under 0.5 us, so eager execution gains nothing here. One worker handles 50 loops:

| Stage | Floor | Of which | p50 with a liar |
|---|---|---|---|
| Observation | 25 | Sampling 4, a hop 20 | 45 to 62 |
| Commit | 75 | Hashing frames 15, steps 15, bookkeeping 25, a hop 20 | 76 to 104 |
| Decision | 45 | Bookkeeping 25, a hop 20 | 44 to 65 |
| Application | 100 | Merkle tree 8, signature 12, a hop 20, two verifications with their trees 62 | 111 to 141 |
| Total | 245 | | 290 to 390 |

The floor assumes 20 us per hop and 1 us of bookkeeping per loop; the rest are measured unit costs. The system is 1.2 to
1.6 times above it. In the two quiet runs, the gap to `unreplicated` is 15 us for frames to 4 replicas, 83 us for the two
rounds with their 6 sends, and 45 us for the second signature. A send costs 5 to 8 us however small it is.

#### A slow step

`step-`: one loop with 150 us of delay on every link, and a liar except in `unreplicated`.

| Mode | p50 with a 600 us step, 10 s | Missed ppm | Longest step that fits, in runs of 2 s | Missed ppm with 100 us more |
|---|---|---|---|---|
| `eager` | 1,070, 988, 987 | 2,800, 0, 0 | 1,400 us, with 1,000, 1,000 and 0 ppm missed | 135,000, 2,000, 4,000 |
| `sequential` | 1,423, 1,337, 1,328 | 6,200, 1,000, 0 | 1,100 us, with 1,000, 0 and 2,000 ppm missed | 222,000, 89,000, 95,000 |
| `unreplicated` | 1,034, 975, 964 | 600, 0, 0 | 1,400 us | 204,000, 1,000, 1,000 |

The link delay leaves only 50 us of the delay bound, so a hop easily exceeds it.

#### BFT-SMaRt

Alternating runs of 10 s on another, busier 32-vCPU machine (family 26). BFT-SMaRt 2.0 orders one 32,000-byte request per
period with no control step, on 3 pinned cores per replica, with JDK 25, ZGC, 45 s of warm-up, and no client signatures,
sender thread or log. Its latency counts from the send, and periods that pass during an overrun are not counted.

| System | p50 | p99 | Later than 2 ms, ppm |
|---|---|---|---|
| quorumloop, 200 `droop` loops | 379, 370, 403 | 583, 617, 611 | 0, 0, 0, with at most 50 ppm stale |
| BFT-SMaRt | 2,567, 2,798, 2,391 | 4,209, 5,000, 3,945 | 884,111, 939,446, 760,089 |
| BFT-SMaRt without reply threads | 2,526, 4,650, 2,262 | 4,645, 8,011, 3,958 | 836,558, 1,000,000, 678,047 |

BFT-SMaRt has been measured at 1,300 and 1,820 us on a quiet machine of this kind. Against that, the `droop` row
above is at most 0.30 at p50 and 0.43 at p99.

### Recovery ballots

`recovery/`: every source tells each replica something else, so all 200 loops need a recovery ballot in every period. Runs
of 10 s, without a stale input.

| Fault | Missed ppm | p50 | p99 | Stolen % |
|---|---|---|---|---|
| None | 0, 0, 0 | 951, 746, 753 | 1,365, 990, 1,003 | 0.5, 0, 0 |
| Crash | 18,283, 0, 0 | 914, 635, 635 | 1,725, 1,578, 1,584 | 1.2, 0, 0 |
| Liar | 7,111, 0, 0 | 904, 658, 690 | 1,482, 986, 988 | 0.8, 0, 0 |

Such a period takes 3 times the usual CPU time, and with a faulty replica it needs all three others. So a short stall
suffices for a miss.

### Capacity

`capacity/`: `droop`, 5 workers per replica. Scaling has the whole curve.

| Loops | Fault | Run | Missed ppm | Stale ppm | p50 | Stolen % |
|---|---|---|---|---|---|---|
| 1,000 | Liar | 20 s | 40, 235, 0 | 30, 50, 0 | 714, 757, 700 | 0.1, 0.1, 0 |
| 1,400 | Liar | 20 s | 89,480, 353, 420 | 832, 0, 47 | 1,069, 855, 916 | 2.4, 0, 0.1 |
| 2,000 | None | 20 s | 699,002, 30,362, 2,938 | 477, 293, 57 | 1,288, 1,164, 1,052 | 2.2, 0.2, 0 |
| 2,000 | Liar | 20 s | 336,539, 61,674, 8,853 | 1,344, 150, 30 | 1,255, 1,183, 1,099 | 2.0, 0.1, 0 |

The limit is CPU time. A loop costs each replica about 4 us per period, and a liar adds to that. So 2,000 loops keep the
20 replica workers busy for about 80% of the time on a quiet host, and any slowdown starts a backlog that they cannot
clear. No single part dominates; [the journal](fast-path.md#what-is-left) has the profile.

| Cores for 200 `droop` loops, 10 s | Missed ppm | Stale ppm | p50 |
|---|---|---|---|
| **10**, polling | 32,437, 0, 0 | 19,348, 150, 50 | 878, 503, 490 |
| 8, sleeping | 388,098, 28,591, 37,171 | 19,052, 7,100, 8,400 | 1,095, 815, 799 |
| 6, sleeping | 371,348, 27,543, 42,683 | 13,242, 8,199, 11,614 | 1,001, 817, 795 |

### Monitoring

`scripts/measure-monitoring` alternates intervals with and without `status --watch` and a scrape of every node each second,
on a deployed site of 200 loops. In three runs of 10 s each way the mean latency was 354, 331 and 286 us with monitoring and
389, 325 and 300 us without. Only the first run without it missed deadlines, 150 ppm.

## Scaling

Except for the network load, these figures are of version 0.1.0.

### On one machine

```sh
quorumloop benchmark loops/ nodes/ --duration-s 10 --csv scaling.csv
quorumloop plot scaling.csv > scaling.svg
quorumloop benchmark sites/20
quorumloop benchmark overload/ --duration-s 4
quorumloop benchmark soak/ --duration-s 1800 --run-count 1
```

| Case | Load |
|---|---|
| `loops/N` | 1, 20, 200, 600, 1,000, 2,000, 3,000 or 4,000 `droop` loops, with a liar |
| `nodes/N` | 200 `droop` loops on 4, 8 or 16 replica nodes, one of which lies |
| `sites/20` | 20 `inverter` loops, each with a liar and 6 processes of its own, which have one sleeping worker. Latencies are the worst site's |
| `overload/Nus` | 200 `droop` loops whose steps take 50, 200 or 1,000 us longer from 1 s to 2 s, or in the second quarter of a run under 4 s |
| `soak/random` | 200 `inverter` loops with random faults, 40 a minute. Each process's memory over time follows the table |

`--set` changes a scenario key, as in `--set loop_count=1000`. In the table, *Cores* is the nodes' CPU time per second.
*Work* is the mean number of workers in a poll that found work, so it excludes idle polling, and includes any time that
such a worker was preempted. *Node MiB* is the largest node's resident size, with its record rings. *Stolen* is the share
of the machine's CPU time that a hypervisor took.

![Latency, misses, CPU and memory by loops and by replica nodes](scaling.svg)

The plot shows [three runs of 5 s](scaling.csv) per case, on the machine of Performance. They include the
liar's onset, which contests every loop at once. Work and memory grow in proportion to the loops, until the workers
saturate near 2,000. Beyond that, every miss is still signalled, but the checker can fall behind, and says so. Spreading
200 loops over 8 or 16 replica nodes changes neither latency nor work much.

| Case | Result, in three runs |
|---|---|
| `overload/200us`, 4 s | 89 to 92% missed under 5 times the capacity. The last miss came 16, 18 and 16 periods after the load ended |
| `sites/20`, 10 s | 973,290, 10,310 and 2,680 ppm missed, with 35% of the CPU time stolen in the first run; 18,000 to 52,000 ppm stale; p50 1,502, 1,059 and 991 us. 120 sleeping processes share 32 cores, so their wake-ups exceed the delay bound |
| The same with `--set sensor_delay_us=300` | 979,220, 2,680 and 1,070 ppm missed, with 40% stolen in the first run; 9,000 to 19,000 ppm stale |

| One second of `droop` loops; median of three runs | 20 loops | 200 | 2,000 |
|---|---|---|---|
| `simulate` | 0.75 s | 1.5 s | 9.8 s |
| `check` | 0.04 s | 0.14 s | 1.2 s |
| `export --loops 0` | 0.02 s | 0.03 s | 0.17 s |

#### Thirty minutes of random faults

One run of `soak/random` at commit `3ea74f0`, on a 32-vCPU machine (family 26) whose host took 0.1% of the CPU time. The
probe lost half a period in 646 ppm of the periods.

| Violations | Missed | Most in a row | Stale | Slowest rejoin | p50, p99 |
|---|---|---|---|---|---|
| 0, and no check unverified | 1,277 of 180 million (7.1 ppm) | 3 | 8 ppm | 25 periods | 359, 657 us |

The peak size per 5 minutes was constant for the sensors and the actuators, 79.0 to 81.4 MiB for the replicas, and 207.9 to
208.2 MiB for the launcher. The replica that is never restarted stayed at 81.0 MiB from the second interval on. Injected faults
allocate their buffers on first use; the engine allocates nothing after its start.
A rejoin is mostly the start of the process, which a busy host slows.

### On separate machines

Commit `3ea74f0` ran `droop` on virtual machines with 4 AMD EPYC vCPUs, whose speeds vary by up to a factor of 2. Each
site has 313 loops and one machine for its sensor and actuator nodes. Every node records, and has 2 sleeping workers. As
`init` sets them, the delay bound is 10% of the period and the sensor delay 15%. The network is a user-space tunnel with an
MTU of 1,500, which is why **the periods exceed 100 ms**. No fleet has been run at 2 ms on separate machines.

| Round trip of a replica's links, by `preflight` | Median | p99 | Hosts that pass at 128 ms |
|---|---|---|---|
| Idle, two runs | 0.9 to 12 ms | 1.9 to 40 ms | 28 and 4 of 32 |
| Under 10,016 loops at 128 ms | 0.8 to 8.0 ms | 5.0 to 71 ms | 0 of 8 |

### Losing a host under 10,016 loops

32 replica hosts serve 32 sites. In each run one replica machine is destroyed, and 22 s later another takes over by
`replace`. The recordings of all 96 remaining nodes are then merged and
checked. Each row is one run, without the cold start of about 70 periods.

| Period | Deadlines | Missed | Before, during, after the outage | Stale inputs | Rejoin | Violations | Unverified checks |
|---|---|---|---|---|---|---|---|
| **128 ms** | 4,517,216 | **0** | 0, 0, 0 | 125 (28 ppm) | 10 periods | 0 | 85,700 |
| 160 ms | 3,836,128 | 0 | 0, 0, 0 | 43 (11 ppm) | 7 periods | 0 | 91,430 |
| 192 ms | 3,455,520 | 0 | 0, 0, 0 | 0 | 6 periods | 0 | 117,655 |

The rejoin time includes the start of the process on an empty disk, about 1 s. In its first 3 periods, the new replica
drops 53,000 to 76,000 messages and frames as `out_of_range`, and none later. The destroyed machine's recording is lost, so
its own decisions are not checked. Merging and checking 3.0 to 3.8 GB take 27 to 32 s on 8 vCPUs.

### Cost by fleet size

The same 32 replica hosts run as 8, 4, 2 or 1 independent fleets, always with 1,252 loops per host, at 256 ms. Loops per
core is the loop count divided by the processes' CPU time per second, over 50 periods soon after the start. It counts all
4 replicas of a loop. The sizes alternate, three runs each, and no deadline of those periods was missed.

| Replica hosts | Loops | Loops per core, replicas | With sensor and actuator nodes | Replica's memory | Sockets | Median start-up |
|---|---|---|---|---|---|---|
| 4 | 1,252 | 1,549 to 1,612 | 1,193 to 1,256 | 402 to 404 MiB | 103 | 0.26 to 0.70 s |
| 8 | 2,504 | 1,604 to 1,688 | 1,226 to 1,303 | 402 to 404 MiB | 103 | 0.28 to 0.29 s |
| 16 | 5,008 | 1,639 to 1,685 | 1,224 to 1,268 | 402 to 404 MiB | 103 | 0.27 to 0.30 s |
| 32 | 10,016 | 1,630 to 1,724 | 1,223 to 1,269 | 402 to 405 MiB | 103 | 0.27 to 0.86 s |

The best and the worst run differ by 11%. The tunnel and the rest of a replica host take another 0.15 to 0.18 cores, and the
hypervisor 0.04 to 0.09. These figures compare sizes, and do not convert to 2 ms: they include the cost of sleeping and waking.

A replica's cost follows its own loops. An actuator node's memory also grows with its shards' replica hosts: 44 MiB for 4, 54 MiB for 20.

### Network load of a replica host

The reference controller has 44 channels in 3 sources and 4 setpoints. By the wire format, per loop and
period:

| Item | Bytes | Sent | Received |
|---|---|---|---|
| Frames | 221 | | 1 |
| `PREPARE` | 69 | 3 | 3 |
| `COMMIT` | One bit | 3 | 3 |
| Output statement | 37 | 1 | |
| Checkpoint statement | 49 | 3/16 | 3/16 |
| Readings | 191 | To each peer whose observation differs | The same |

The next table has the traffic of all nodes together, per loop and period. It comes from the interface counters of a network
namespace with an MTU of 1,500: the difference between runs of 2 s and 6 s, with 200 loops in shards of 50 at 40 ms. A replica host
receives about a quarter of it, and sends less. The last column converts that quarter to 200 loops at 2 ms.

| Fault | Bytes | Packets | One replica host receives |
|---|---|---|---|
| None | 2,250 | 1.9 | 0.45 Gbit/s |
| A liar without proof | 3,600 | 3.0 | 0.72 Gbit/s |
| A recovery ballot in every loop | 8,310 | 6.5 | 1.7 Gbit/s |

Size the link by the bursts, not by the mean. All loops share the tick, so each round must arrive within the delay bound together
with its processing. The frames and observations are about 450 bytes per loop, which take 72 us for 200 loops at 10 Gbit/s. The largest
round of a recovery ballot is about twice that.

## One site on separate machines

Version 0.1.0 ran 200 `inverter` loops on six virtual machines with 4 AMD EPYC vCPUs each, started without systemd. Their tunnelled network
has round trips of 1 to 3.5 ms at the median and 2 to 8 ms at p99, so **the period is 32 ms** and the delay bound 4 ms.
chrony kept the clocks within 0.3 ms. `preflight` passed that setting in one of three attempts, so these figures include
a network that often exceeds its bound. Each row is one run, with the nodes' recordings merged and checked.

| Run | Deadlines | Missed | Stale inputs | Longest rejoin | Violations |
|---|---|---|---|---|---|
| Rolling restart, then power loss and replacement of one host | 201,600 | 200: one period, between two restarts, from late hops | 0.7% | 4 periods | 0 |
| The faults below, in sequence | 532,000 | 86,305 | 10% | 69 periods | 0 |

| Fault | Missed periods of loop 7 |
|---|---|
| 2 replicas partitioned from the other 2 for 5 s | The 160 of the partition. Control resumed as it healed |
| Power loss on all 4 replicas for 6 s | The 184 without 3 replicas, and 68 until the new epoch |
| The other 2,248 periods, which include one replica partitioned, paused and without power for 4 to 5 s each, and one machine destroyed and replaced | 19, all from late hops, at most 4 in a row |

A power loss takes up to a second of a node's continuous recording, so 3,370 and 8,269 checks lacked their records. Speeds of such
machines vary by up to a factor of 2.

## Bounds of the protocol in version 0.2.0

Maxima over 348,900 seeded schedules in virtual time (`swarm --schedule-count 4000`). They are
measurements, not proofs. A step takes at most the period minus 8Δ. Counts start with the period after the last fault.
Other seeds can exceed them: a liar that pretended to have restarted once cost 70 misses after link failures.

| Condition | Result |
|---|---|
| Hops within Δ, one faulty replica, consistent sources | Every correct replica decides by 3Δ and runs 1 step. No miss |
| The same with any sources | By 7Δ, with every sensor frame that all received in time. No miss |
| One replica restarts, or its step fails | No miss. It signs again within 5 periods |
| One clock steps by 1 ms to 1 h | No miss. It signs again within 4 periods of the correction |
| One replica is paused or cut off for 150 or 2,000 periods | No miss. It signs again within 9 periods of its return |
| One replica's state is corrupted | No miss. Repaired within 21 periods |
| A liar, and up to 12 periods of asynchrony | At most 7 more misses |
| Longer asynchrony, overload, congestion, pauses or partitions, with or without a liar | At most 27 more misses; 52 if the liar pretends to have restarted |
| The fault moves from replica to replica | No miss; at most 35 after a partition or link failures |
| Hops of up to 40Δ throughout | A late decision at least every 103 periods, also with a liar; 106 with restarts |
| A restart, clock step or corruption with one replica down; 2 to 4 restarts | At most 95 misses |
| A liar, and a restart, with consistent sources | At most 111 misses |
| A liar, and restarts, a clock step or a failed step, with any sources and asynchrony | At most 163 misses |
| A liar restarts as a correct replica, and another crashes within 12 periods | At most 73 misses |
| An unverifiable commit: 225 schedules, of which 201 in the 12,000 with one replica down, one restarted and asynchrony | The alarm; recovery within 44 periods of the repair |
| The actuator's clock steps | No miss, except the period that a restart skips |
| Any clocks step, with asynchrony and up to 4 restarts | At most 86 misses; 109 with a liar and one restart |

## The data path of 0.3.0

Two series, each of three alternating rounds, on hosts without AVX-512. Runs took 3 s; those under interference 5 s, and `fleet/quiet-liar` and `run` 10 s. The first series is of `88a0f47`, with
at most 1% stolen. The second is of `307b454`, on a host where the floor took up to 1.7 times as long and up to 33% was stolen. Between the two, only the start of a replica and the default of
the injected liar changed. The manual gives the first series as the quiet host, and the second as the busy one. The older versions run their own liar, which sends more. No run had a violation.

| Figure | Quiet host | Busy host |
|---|---|---|
| The floor's work, us | 221 to 274 | 293 to 379 |
| The floor's p50, us | 360 to 426 | 515 to 583 |
| `work/even`: work; 0.2.0's | 399, 459, 472; 1,176, 1,088, 1,276 | 816, 706, 661; 1,508, 1,680, 1,264 |
| `work/even`: p50; 0.2.0's | 464, 515, 527; 619, 609, 731 | 805, 709, 716; 934, 991, 857 |
| `work/uneven`: work | 461, 465, 518 | 716, 746, 745 |
| `work/worst-liar`: work | 617, 689, 675 | 896, 896, 762 |
| `work/stall`: work at ballots; median work | 1,248, 1,571, no ballot; 364, 440, 354 | 1,812, 1,857, no ballot; 629, 613, 562 |
| `work/stall`: misses in a row | 3, 0, 0 | 2, 4, 1 |
| `divergent/200`: us per loop; on 2 workers without a standby; 0.2.0's | 21.4, 25.3, 19.6; 8.9, 9.6, 8.1; 11.6, 13.6, 11.2 | 38, 40, 33; 12.5, 12.6, 11.9; 19, 21, 17 |
| `divergent/200`: ppm; 0.2.0's | 0, 853, 0; 0, 167, 0 | 668,490, 710,287, 188,357; 159,877, 308,520, 70,267 |
| `divergent/400`: ppm; 0.2.0's | 1,067, 4,663, 3,712; 38,658, 55,218, 44,138 | 792,267, 665,022, 458,290; 716,855, 764,703, 385,843 |
| `loops/1000`: ppm; 0.2.0's | 0, 1,909, 539; 547, 6,475, 11,395 | 471,415, 796,951, 350,459; 305,733, 799,751, 138,485 |
| `loops/2000`: ppm; 0.2.0's | 26,985, 8,992, 4,994; 450,020, 500,112, 420,101 | 625,184, 978,677, 872,711; 876,783, 883,422, 821,978 |
| `run`: ppm; 0.2.0's | 0, 0, 0; 0, 0, 0 | 0, 133, 389; 1,800, 92,453, 7,956 |
| `run`: percent over the delay bound; 0.2.0's | 9.6, 24.1, 4.9; 28.1, 38.6, 18.4 | 32, 58, 60; 73, 88, 74 |
| `run`: periods to rejoin; 0.2.0's | 21, 19, 19; 11, 11, 11 | 15, 27, 24; 14, 25, 20 |
| `fleet/restart`: periods to rejoin; 0.2.0's | 29, 20, 23; 13, 14, 12 | 28, 93, 56; 23, 35, 27 |
| One loop: p50; 0.2.0's | 170, 169, 173; 214, 184, 209 | 216, 192, 186; 245, 238, 231 |
| One loop: p50; 0.1.0's | 174, 166, 164; 177, 176, 187 | 221, 197, 185; 251, 236, 214 |
| `latency/200`: p50; 0.1.0's | 335, 350, 355; 407, 450, 453 | 422, 391, 398; 529, 520, 706 |
| `latency/200`: p99; 0.1.0's | 439, 490, 484; 573, 583, 612 | 805, 626, 796; 1,020, 886, 1,902 |
| `latency/200`: ppm; 0.1.0's | 0, 0, 0; 167, 0, 1,000 | 460, 0, 6,523; 13,283, 833, 398,507 |
| Interference at 1%: ppm; 0.1.0's | 0, 0, 134; 2,700, 2,320, 3,030 | 1,868, 336, 2,446; 50,160, 5,898, 93,922 |
| `fleet/quiet-liar`: ppm | 0, 0, 0 | 332, 50, 1,642 |
| `machine/4-cores`: ppm | 0, 0, 3,177 | 566,430, 6,387, 37,060 |
| `machine/2-cores`: ppm | 0, 0, 0 | 28,667, 6,667, 2,107 |
| `default/4-cores`: ppm; periods to rejoin | 3,188, 400, 0; 19, 19, 19 | 93,009, 200, 30,104; 96, 17, 40 |
| `default/2-cores`: ppm | 1,000, 7,600, 2,536 | 65,872, 8,400, 2,400 |
| `devices/64`: ppm | 0, 0, 177 | 11,531, 438, 414,917 |
| `network/offload`: ppm | 0, 0, 0 | 887, 0, 907 |
| `contested-step/eager`: ppm; `sequential` | 0, 0, 0; over 976,000 | 132,000, 0, 354,667; over 987,000 |

The standby copy has two costs that these runs show. A rejoin is slower, and creating the copy and its log in parallel, in `307b454`, has not been shown to help. And with all sources
inconsistent on a busy host, the replays take time that the ballots need, so this version misses more than 0.2.0. It should stop replaying when its workers are not idle.

## With the detached standby and shorter system calls

Three alternating rounds of 1 to 10 s per case, at `6a5e16a`. At most 2% was stolen, and in most runs nothing. Older versions ran their quiet liar. No run had a violation.
The only later change of the product writes the checkpoint file at a first start again, so a rejoin without a disk may be slower than here.

| Figure | `6a5e16a` | Compared with |
|---|---|---|
| `work/even`: work, us | 571, 445, 426 | The floor: 226 to 246. 0.2.0: 1,062, 1,284, 1,028 |
| `work/even`: p50 | 467, 504, 445 | The floor: 381 to 424. 0.2.0: 620, 762, 604 |
| `work/uneven`; `work/worst-liar`: work | 460, 467, 438; 584, 655, 549 | |
| `work/stall` | No miss, and no ballot whose cost could be measured | |
| `divergent/200`: work; on 2 workers | 3,499, 3,260, 3,303; 2,387, 1,894, 1,933 | 0.2.0: 2,714, 2,798, 2,556 |
| The same: ppm | 766, 0, 266; 16,870, 0, 4,270 | 0.2.0: 166, 0, 0 |
| `divergent/400`; `divergent/worst-liar`: ppm | 2,443, 516, 1,236; 9,755, 2,065, 4,070 | |
| `loops/1000`; `loops/2000`: ppm | 5,125, 864, 5; 235,329, 128,034, 1,812 | Stolen: 1.3, 0.2, 0%; 2, 0.2, 0% |
| `run`: percent over the delay bound; rejoin; MB | 12.7, 15.3, 4.6; 10, 11, 10; 87 | |
| `fleet/restart`: periods to rejoin | 18, 13, 14 | 0.2.0: 16, 13, 13 |
| One loop: p50 | 157, 151, 130 | `8188885`: 175, 167, 156. 0.1.0: 170, 189, 201 |
| One loop: p99 | 202, 215, 197 | `8188885`: 220, 233, 218. 0.1.0: 236, 285, 289 |
| `latency/200`: p50 | 322, 331, 332 | `8188885`: 346, 330, 351. 0.1.0: 448, 415, 473 |
| `latency/200`: p99 | 395, 445, 507 | `8188885`: 430, 443, 524. 0.1.0: 546, 706, 754 |
| Interference at 1%: ppm | 111, 0, 111, never 2 in a row | 0.1.0: 7,170, 4,333, 2,666 |
| `machine/4-cores`; `machine/2-cores`: ppm | 2,420, 53,686, 0; 773, 0, 0 | The second run on 4 cores had 2,113 ppm of stale inputs |
| `default/4-cores`: ppm; rejoin | 2,322, 5,441, 15,746; 19, 35, 17 | Up to 2,408 ppm of stale inputs |
| `default/2-cores`: ppm | 2,200, 2,200, 2,000 | |
| `devices/64`; `network/offload`: ppm | 375, 1,885, 10; 0, 0, 0 | |
| `contested-step/eager`: ppm | 1,333, 1,333, 2,666 | `sequential`: at least 998,000 |

The runs on 4 cores, with 2,000 loops, with 64 devices and with a contested step are worse than in the quiet series above. That was another host, and `8188885` did not run those cases here,
so a regression is not excluded.

Skipping the checkpoint file at a first start was wrong: the file stores the layout, so other loop numbers went unnoticed. The deployment test that checks this hung instead of failing.

Four later rounds alternated those four cases with `8188885`, with up to 7.6% stolen. The ranges of the two builds overlap in each, so they show no regression. With 2,000 loops both missed from under 2% to over 50%.
