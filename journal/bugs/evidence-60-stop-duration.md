# A stop on a hung disk took 15 s, and the manual named only 5 s

A rerun of the independent test of durability found it. With an `fsync` that never returns, a replica exited with 75 only 15.0 s after SIGTERM.

**Cause.** A replica votes no more for 32 periods (at most 3 s), then waits 5 s for a running write of the checkpoints and 5 s for the last one, and
then 10 s for the recording. The manual omitted the last wait. The systemd units keep the default stop timeout of 90 s, which covers the sum of 23 s.

**Why the waits stay.** At 5 s, a hung disk cannot be told from a slow one, whose writes still finish. One run for each delay, at a period of 20 ms:

| Delay per `fsync` | Exit | Written after the timeout of the checkpoints |
|---|---|---|
| 0.8 s | 0 after 15.2 s | No timeout |
| 1.2 s | 0 after 18.0 s | No timeout |
| 1.6 s | 75 after 15.8 s | The first segment of the recording, at 15.2 s |
| 2.2 s | 75 after 16.5 s | Nothing usable |
| 3 s | 75 after 17.4 s | `checkpoints`, at 8.7 s |

An exit at the timeout would lose those writes. To write both at once would put up to 64 MiB of recording ahead of the checkpoints. Neither was implemented.

**Fix.** `docs/stored-state.md` and `docs/deployment.md` give the whole duration. The code is unchanged.

**Test.** None is new. `a_node_starts_reloads_and_stops_beside_a_hung_disk` and `a_failed_last_write_is_reported` cover the stop and its exit status.
