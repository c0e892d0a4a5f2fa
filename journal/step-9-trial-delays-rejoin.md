# Every start and command waited for the trial run

An independent test of users' controllers found it. With a step of a fifth of the period, a rejoin took over 300 periods, and a trip up to 6 s.

**Cause.** Each process computed the fingerprint before anything else.

**Fix.** After 5 periods or 50 ms, the process asks the replicas. It takes a fingerprint that 2 replicas of a shard sign for the same
file, description and parameters, and in Rust the same first 16 steps. The run goes on in idle time, and a mismatch ends the process.
`dispatch` makes no trial run for a library, since it signs for the build that the replicas report. A cache on disk would not have served an empty disk.

**Test.** `a_rejoin_with_an_empty_disk_and_a_command_do_not_wait_for_the_trial_run`.

**Cost.** A cold start still waits, and so does a build that fewer than 2 running replicas have. A controller whose results depend on a
value outside its file and its parameter hash can vote until its trial run ends. In the case, workers started after 6 to 11 periods in 18
of 19 restarts, and once after 100, on a loaded host.
