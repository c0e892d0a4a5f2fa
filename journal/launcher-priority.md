# Priority of the launcher's sleeping workers

`two_runs_share_a_machine` failed once in 24 runs on a heavily loaded machine, and its output was lost. I suspected the
random addresses. To reproduce it I ran its scenario (2 loops, 10 ms, sleeping workers) 12 times at once on 2 cores, beside
8 spinning processes and several builds. Of the 118 failures none was a violation. Those that I read all lacked an
applied setpoint in the last second, while the replicas mostly kept deciding, and their misses were chiefly `node_stall`.
A period needs 5 wake-ups in a row, and each waited behind time slices of 2.8 ms.

| Workers | Missed of 400, range over 12 runs, three alternations | Failed runs |
|---|---|---|
| Normal priority | 312 to 384, 146 to 366, 262 to 332 | 0 of 36 |
| A time slice of 100 us, by `sched_setattr` | 368 and more, 154 to 310, 238 to 356 | 7 of 36 |
| The whole run under `SCHED_FIFO` | 66 to 92, 36 to 66, 88 to 128 | 0 of 36 |
| Later: normal priority | 2 and more, 66 to 206, 48 to 162 | 5 of 36 |
| Later: only the workers under `SCHED_FIFO` | 16 to 36, 4 to 26, 4 to 18 | 0 of 36 |

The short slice needs no privilege, but gained nothing. A deployed node already asks for `SCHED_FIFO`, and the launcher did
not. It now does for sleeping workers, unless the scenario may saturate the cores (over 4 loops per core at 500 Hz, extra
step time or a flood): workers of equal real-time priority do not preempt each other, and would starve the checker.

Without the privilege nothing changes, and such a load still makes every deadline late.
