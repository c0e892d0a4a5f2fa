# A fleet of 500 sites behind slow links

## The question for separate machines

Do the figures of one machine hold for 500 sites behind 20 to 600 ms of round trip and 2% loss, while 100 sites are cut off and return at once?
The figures are: `status` within 4 s, a dispatch in force in one period on all sites that can be reached, and no report that contradicts an actuator node.

One machine cannot answer that here. Its kernel has no `netem`, and a proxy would hide what matters: TCP's handshake and its retransmissions.
The smallest set is a workstation and five hosts with 100 sites each, one for each round trip.

That guess was too small. An idle site of 6 processes takes about 9% of a core of an AMD EPYC virtual machine, mostly for timer wake-ups, and 100 sites saturated 8 cores and
the disk. The runs below have 50 or 33 sites per host, with their data on tmpfs. The hosts' speeds vary, and their traffic goes through tunnels.

## Answers

`scripts/measure-fleet` ran with a period of 250 ms, and 20 ms on up to 25 sites. The round trips were 20, 100, 200, 400 and 600 ms, with 2% loss each way and an MTU of 1,500.
The first column is a release build. The second is a development build whose client and daemon are not optimized, on hosts that were up to 95% busy.

| | `8940238b`, 250 sites | With the changes below, 500 sites |
|---|---|---|
| `status` | 4.3 to 5.7 s | 4.1 to 6.7 s, with 7 s of the client's CPU time; 4.6 to 5.0 s with 100 cut off |
| Sites that confirm a `dispatch` | 200, 221, 224 | 500 in each of 4 runs; all 400 in 4 runs with 100 cut off |
| Sites that start it in one period | 130, 148, 144 | All of those |
| From the command to that period | 2.2 to 2.6 s | 6.4 to 10.5 s |
| `--retry-until`, when the sites return | 12 refused | All confirm. The last of the 100 starts it about 6 s after their return |
| Reports that contradict an actuator node, with killed clients | 0 of 1,750 | 0 of 4,500 |

So the reports and the single period hold, and `status` within 4 s does not. A schedule of 577 rows reached all 500 sites in 20 s. A library of 115 kB reached 482 of 485 in one
stage, and all 482 were rolled back, in 75 s. The changes were measured only together.

| Cause | Change |
|---|---|
| A response's age counted from its arrival, so a command set the loop's UTC late by the one-way delay. Even without delay, only 116 of 238 sites shared a period | The age follows from the replica's wall clock, and the offset is rounded to periods |
| A request of over 1 s could not set the time, and a late command did not wait for a third answer | The limit is the tolerance of the clocks, and it waits |
| The default start was fixed when the first site answered | It follows the last answer and the slowest probe. An unreachable site now delays it by 2.8 s |
| One lost packet exceeded a timeout of 2 s | Probes and reports are sent twice, reads are repeated, and a command's timeouts grow with the link |
| One answering replica passed the probe, and then waited for a second: 6.6 s | The probe needs 2 |
| A replica allowed 2 s for any request, also an upload of 192 kB. This was read, not observed | The time grows with the size |
| A controller from a library cost `status` and `dispatch` a second round | The probe returns it |

Lasting connections would halve each request, and are not built.

## One machine

These ran on 23 of 32 cores. No release build of the changes was measured, and the development build's 200 sites saturated those cores and never all became healthy.

| Build and sites | `status` | Sites in one period, in 3 dispatches | Contradictions |
|---|---|---|---|
| `8940238b`, 200 with 20 paused | 4.1 to 4.4 s | 95, 73 and 106 of 180; 3 refusals | 0 of 1,400 |
| Development build of the changes, 100 with 10 paused | 3.4 to 3.5 s | 90 of 90 each time | 0 of 700 |

`scripts/measure-commands` ran at a period of 10 ms, with a fault of one replica every 30 s in the last two rows:

| Build | Loops and commands | Median; p99 | Not in one period | A replica's MB at 10, 50 and 100% of the run |
|---|---|---|---|---|
| `8940238b` | 2,000; 10 | 0.69; 0.79 s | 0 | |
| Development | 2,000; 10 | 1.43; 2.05 s | 10 | |
| `8940238b` | 200; 1,400 without a pause | 0.54; 0.72 s | 5 | 144, 166, 202 |
| Development | 200; 150, every 4 s | 0.65; 1.08 s | 1 | 171, 196, 215 |

Every command was confirmed. The unoptimized client caused the second row: a release build of 3f3dc878 took 0.71 s, at most 0.75 s, and each of 10 commands took effect in one period.
That build also ran 200 sites with 20 paused, once, on 32 cores that they kept 75% busy. `status` took 4.7 to 6.4 s. Five of 6 dispatches started in one period on all 180 sites, and the first on 163. None of 1,400 reports contradicted an actuator node.

## Memory

The growth comes in steps, and does not follow the number of commands: 19 MB in the last 45 of 150, and 9 MB in 560 of the longer run. Between two readings of `smaps` 200 s apart,
the main heap and the largest arena grew by 0.1 MB together, while eleven arenas of 1 to 4.5 MB grew by 3 MB. That fits the connections' threads: each takes any of glibc's arenas, which then keeps its peak, since the pages are
locked and `M_TOP_PAD` prevents trimming. The bound would be the arenas times the largest request. No run has reached a plateau, so that is not shown. [replica-memory](replica-memory.md) confirms and fixes it.

## Stages

A stage first failed if any replica stopped voting. With 1,940 replicas, one did within seconds, and 482 sites were rolled back. A controller that harms replicas harms all four, which shows in the loops, so
only those and their misses count now. `rollback` alternates between two programs, so it cannot follow an unknown outcome. The undo names the programs that this run has sent instead.

## Programs in backups

A restored state names its program, without which the loop cannot step. `restore` uploads it to running replicas. It also writes it beside the configuration, where a replica that starts later finds it.
Putting it into the configuration file, like the states, would add up to 8 MiB per controller to every later `apply`.

## The second question for separate machines

With a release build, does `status` for those 500 sites answer within 4 s, and does the longer margin keep a dispatch in one period? The earlier figure had an unoptimized client.
The same 15 hosts of 8 cores answer it. The run of 200 sites on one machine needs one host of 32 cores that runs nothing else.

The first release build still took 3.8 to 6.8 s. A report needs 2 round trips and its timeout is 2.8 s, so the rest was the client's: 5 s of system time for the stacks of over 6,000 threads, mostly in TLB shootdowns.
One arena, a larger `M_TOP_PAD` and a larger stack cache made it no faster. Probes and reports are now tasks on 4 threads, which takes 0.7 s of system time. The table has single runs of `fd496113`.

| | 500 sites | The same with 99 cut off | 200 sites with 20 paused, on one host with 13% stolen time |
|---|---|---|---|
| `status` | 2.9 to 3.0 s | 3.0 s | 3.2 to 3.8 s |
| Dispatches that start in one period on all that answer | 3 of 3 | 3 of 3 | 7 of 7 |
| From the command to that period | 7.2 to 7.6 s | 8.7 to 11.1 s | 6.8 to 7.3 s |
| Reports that contradict an actuator node | 0 of 1,500 | 0 of 1,500 | 0 of 1,400 |

With `--retry-until`, the 99 started within 3.8 s of the others.

The split dispatch was not reproduced before the changes, so its cause is inferred. A command needs 4 whole periods, which the margin of 1.5 s had to cover, so at 250 ms only 0.5 s were left for 180 sites to read their states. The start now adds those periods.
The client also read its clock separately for the timeline and for UTC, so a preemption between them could move a loop's UTC for good. A site that still starts late keeps the command, because a late curtailment is better than none, and the client lists it and exits with 1.

On that host, `dispatch --all` for 2,000 loops at 10 ms took 0.73 s at the median and at most 0.93 s. One of 10 commands took effect over 3 periods, in 10 s with about a fifth of the busy time stolen. 20,000 loops have not been measured.
