# Audit with stalled workers, and on separate machines

An auditor who wrote none of the code checked `8188885` and the changes to the data path after it.

## Method

Eight deployments of daemons run at once for 70 s, with debug assertions and 2 or 3 sleeping workers in every node. Seven have 16 or 18 loops and **a period of 24 ms**, one of
them with early votes; one has a shard of 140 loops and **96 ms**. A controller in C puts its input, its command and a hash chain of its state into its setpoints. The checker shares no
code with the product, and reads only a proxy's capture of frames and votes, the devices' logs of their calls, and what `dispatch` printed. The scripts are not in the repository.

The faults are those of [audit-data-path](audit-data-path.md), except reboots and altered clock messages of devices. A timer signal now stalls workers of all three kinds of node at any instruction, for up to 40 periods.

| Promise | Check |
|---|---|
| 1 | Two verified final votes, or three with early ones, were captured before the application. No applied state has a liar's mark |
| 2 | Correct replicas sign one value per epoch and period, the states form one chain, and each reading is one that the sensor gave for that period |
| 3 | Applied periods increase, across restarts |
| 4 | Nothing is applied over Δ after the deadline, each skipped period is signalled, and a miss holds the safe values. A worker's first call after a stall may be late, because no program can notice that |
| 4, on time | Within the fault limit, at most 5 misses in a row and 2% in all. This is looser than the promise, because the machine was shared |
| 5 | A repaired replica votes within 50 periods |
| Past the fault limit | Control resumes within 250 periods. Two restarts lose no step, and one beside a liar at most one |
| Commands | A confirmed command is in force from its period on, through every outage, and a timed one expires in the right period |
| Devices and logs | A sensor sends one frame per source and period, feedback names a recently applied period, and no node panics, exits or reports a divergence |

It fails on each of three planted faults: a quorum of one vote (9,786 violations), an actuator that reuses an old clock reading (65 in one of two deployments), and a checkpoint file that lacks a byte (4,496).

## Results on one machine

| Commit | Load average | Violations | Applications | Stalls | Confirmed commands | Missed in all | Missed within the fault limit | Longest rejoin, resumption |
|---|---|---|---|---|---|---|---|---|
| `8188885` | 20 | 0 | 376,186 | 34,044 | 919 | 70,244 | 16 of 191,232 | 5, 89 |
| `9bea76a` | 22 | 0 | 377,296 | 31,232 | 897 | 68,306 | 4 of 200,262 | 5, 81 |
| `5bcb0e4` | 575 | Many | 300,902 | 26,157 | 700 | 90,152 | 5,242 of 163,603 | 767, 334 |
| `3119c71` | 330 | Many | 305,971 | 23,895 | 569 | 126,509 | 9,088 of 160,862 | 1,535, 2,649 |
| `3119c71` | 21 | 0 | 362,895 | 32,383 | 847 | 81,602 | 25 of 189,182 | 5, 93 |
| `e584962` | 11 | 0 | 365,143 | 30,795 | 885 | 83,658 | 48 of 200,251 | 5, 85 |

The two failed runs overlapped by mistake. With 18 deployments at real-time priority, processes stopped for up to 8 s and steps timed out, which restarts a loop on that replica. That accounts for the
missing signals and most slow rejoins, and probably for the lost steps. No confirmed command was lost, and nothing was applied late, twice or without a quorum. Findings 2 and 3 come from these runs.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | Since the standby can be detached (`7997603`), an inconsistent source beside continual stalls of 2 workers in every replica costs 36% and 33% of the deadlines, against 9.3% and 9.9% before | Open. The guess that the condition `is_contested` causes it was mostly wrong: one run without it missed 28% |
| 2 | Steps of one loop timed out on two replicas while workers stalled. The loop raised its alarm, but did not resume in the remaining 2,649 periods, with four correct replicas. `docs/controllers.md` promises 250. A second loop did the same beside a liar | Open. The one attempt to reproduce it caused no timeout. It may be the unverifiable commit of `docs/promises.md`, but there is no faulty replica to restart |
| 3 | One loop began a new epoch from a state with the liar's mark, and applied it from then on. The harness had corrupted a second replica while the stall kept the first from repairing itself | Consistent with two liars, which the promises exclude. Messages between replicas were not captured, so that is not proven |
| 4 | A run on another branch caught a restarted sensor node sending two frames for one period | `e584962` removes the [inferred cause](device-stalls.md). It has no test |

Reading the detached standby, the locks per loop in device nodes, the continued ballots, the verifier's carries and the fix of rule L gave no safety fault. All but the first were read on their branches, and are in none of these runs.

## Separate machines

Both tests ran `8188885` on virtual machines behind a user-space tunnel, with an MTU of 1,500 and round trips of at least 3 ms. Their speeds can differ by a factor of 2. No time service ran, and clocks differed by 20 ms.

**One site** had 24 loops at **64 ms** on six hosts, under the same checker; the actuator's receptions were captured at its system calls. In 200 s it had a full, a one-way and a 2-2 partition, a pause of 10 s, two power losses on one
replica, three on all four (one with a lost disk, one with a replica that stayed down), and a host that was destroyed and replaced with a new key. There was **no violation** in 242,544 votes, 65,712 applications and 332 confirmed commands.
It missed 15,840 deadlines, none of them among the 45,456 within the fault limit. The longest rejoin took 8 periods, and the longest resumption 78. No shorter period was tried.

**10,016 `droop` loops** ran on 32 replica hosts and 32 device hosts of 4 vCPUs, without a fault. The figures are the actuators' own counters, in one window of 11 to 14 s from 110 periods after the start.

| Period | Missed | Loops per core, replicas | With device nodes | Stolen cores per replica host |
|---|---|---|---|---|
| 96 ms | 39 of 1,468,429, at one site in the first 3 s | 812 | 612 | 0.030 |
| 64 ms | 6,264 of 2,046,697 | 592 | 444 | 0.035 |
| 48 ms | 245,784 of 2,516,333 | 364 | 287 | 0.060 |
| 32 ms | 3,132,172 of 3,578,340 | 198 | 169 | 0.078 |

So none of these periods held. [Version 0.1.0](scale-out.md) missed 2,868 of 1,001,600 at 96 ms, on other machines and with chrony. The fleet did not lose or replace a host, for lack of time.

## Review of changed tests

| Change | Verdict |
|---|---|
| `frequent_stalls_leave_both_copies_of_the_state_identical` also passes without a miss | As strict: the maximum is the same, and it now requires repeats and late periods |
| The allocation test allocates the standbys before each phase | As strict; a second test adds attaching and replaying |
| The split of the testbed and of the swarm | No assertion of an integration test changed; two tests were renamed |

## Not covered

- Deadlines at 2 ms, busy polling, release builds under the checker, and built-in controllers, whose steps run on the worker.
- Reboots, floods, slow or failing steps on purpose, ride-through, changed configurations, upgrades, alarms and the verdicts of `status`.
- A liar that steers an epoch or lies to `dispatch`. The random one did not find the fault in rule L that `8188885` has.
- Any commit after `8188885` on separate machines.
