# Audit of step processes, trips, the SunSpec gateway, logs, incidents and traces

Someone who wrote none of that code ran every reported failing input again, tried others of each kind on deployed daemons, and
read the changed tests. The machine had a load of 20 to 70 on 32 cores, and the binary was a dev build.

## Faults found and fixed

| Fault | Measured | Fix and test |
|---|---|---|
| The restart that the manual describes tripped a SunSpec site and disconnected its battery. Polled equipment has no reading in most periods, and a missing reading completed the assumed excursion | At the first restart, with a period of 8 ms; afterwards 0 of 4 | The timer runs on, and the first reading decides. `lost_steps`, `trips` |
| One late frame in an epoch's first slot tripped the inverter for 300 s | 3 of 15 restarts of replicas, with a period of 2 ms; afterwards 0 of 36 | The signers of a `RESET` wait up to 4 periods for the frames. `first_step` |
| A thread that one loop's step left running made the other loops' steps time out and lose their state | 3 of 3 loops failed | A step that times out beside further threads is repeated in an unused process. `isolation` |

The wait for the frames first applied to every first slot. That broke the swarm's hop bound, which holds from the first period of a
planted epoch. No limit was changed: only signers wait, and two of them already keep a value without frames from a quorum.

## What was run

| Area | Inputs | Result |
|---|---|---|
| Steps | The reported ones, on daemons or in `simulate`; `guard_probe.rs` uses the deleted interface, and `isolation` has its 3 cases. On daemons also a double `free`, `exit`, an array of 8 MB, endless allocation, a leak of 1 MB per step, leaked descriptors, endless printing, a joined thread that hangs, blocked signals, `SIGSTOP` and `pthread_exit` | All nodes ran on, and the loop recovered. A replica had 4 to 10 child processes and 25 to 33 descriptors. None was left after SIGTERM or SIGKILL |
| Trips | A crash of all nodes 2 and 30 periods after a trip; an undervoltage across a rollback | The trip stayed; the timer tripped at 20.5 s |
| Restarts | SIGTERM of all nodes, started together or devices first; SIGKILL of 2 or 4 replicas or of the devices; pauses and partitions of all nodes; a rolling restart; an upgrade from running nodes of 0.2.0 | No trip, apart from the faults above |
| Commands | Nested pending commands, the deferred stop, the throttled replica | The fourth was refused; the deferral is reported; 0 of 20 stops were approved |
| Gateway | The 8 reported scripts, and `pytest examples/sunspec examples/python` | All passed. Two scripts first saw single periods of 0 kW while the machine starved their Python server, and passed at a higher priority |
| Logs | A full pipe; `/dev/full` on all nodes | Commands and SIGTERM worked; Healthy |
| Traces | The 3 reported files, and 10 further column names | The files were refused; only `V1` and `U` were taken for the grid's voltage |

Incident limits, a full disk, alerts with one witness, the delayed response and the stored data of both releases were checked only by running
their committed tests, which passed. The tests of crafted recordings and real COMTRADE records were not run.
`crates/controller` has no assembly and no unwinder, and its signal handlers either return into the step or end the process.

## What remains

- Replicas that start an epoch more than 4 periods before the devices run make a commanded inverter wait 300 s, even after an orderly
  stop. The manual gives the order. Waiting longer needs a step that may decline to give setpoints.
- After a short outage with an old checkpoint, the power still ramps from 0, in 5.8 s for 1,500 kW.
- Threads that steps leave spinning take processor time from the other loops. A step that stops its own process also cost them periods.

## Review of changed tests

| Change | Verdict |
|---|---|
| `test_gateway.py` no longer checked `limit` for a negative reactive power | Restored, with the clamp as the expected value |
| A refused write removes the power at once; an ignored write stops both powers | Reversed on purpose, and the new behaviour is asserted |
| A Python sensor node that sends no clock requests, beside a shifted timeline | Its mechanism, a timeline that the actuator node owns, is gone. The Python devices of 0.2.0 still pass their closed-loop test |
| The guard's tests, `incidents_per_day`, the word list of column names, Windows code pages | Their mechanisms are gone. `isolation` has the crashes, hangs and held locks |
| A replica's memory limit per loop, 3 kB higher | It follows the larger buffer for statuses |
| All others in `tests/`, `examples/`, `packaging/`, and the tests of the checker, inverter, operations, trace and verification crates | As strict or stricter |

This audit replaced one test: `a_normal_reading_ends_the_assumed_excursion_and_a_missing_one_does_not` expected the false trip. Its replacement requires
the safe setpoints while readings are missing, and a trip in the period of the first reading that shows an excursion.
