# Every start and command waited for the trial run

An independent test of users' controllers found it. With a step of a fifth of the period, a rejoin took over 300 periods, and a trip up to 6 s.

**Cause.** Each process computed the fingerprint before anything else.

**Fix.** After 5 periods or 50 ms, the process asks the replicas. It takes a fingerprint that 2 replicas of a shard sign for the same
file, description and parameters, and in Rust the same first 16 steps. The run goes on, and a mismatch ends the process.
`dispatch` makes no trial run for a library, since it signs for the build that the replicas report. A cache on disk would not have served an empty disk.

A controller whose results depend on a value outside its file and its parameter hash then votes until its trial run ends. At first two
such replicas could run at once, and so sign their changed law's setpoints. A replica now takes a fingerprint only if all 3 peers answer with a
confirmed one, so it is the shard's only faulty replica. Asking only whether a peer is unconfirmed would miss two that start together. The run also no longer
drops to idle priority, at which it starved on a busy host. One such replica remains: before its first trial step, nothing tells it from an unchanged one.

That rule delays a second restart, so it is left out for a library that imports only math, memory and allocation functions. Its file determines its results.

**Tests.** `only_a_library_that_cannot_read_its_host_is_self_contained`, `a_rejoin_with_an_empty_disk_and_a_command_do_not_wait_for_the_trial_run`, `a_shard_has_at_most_one_replica_with_an_unconfirmed_fingerprint`.

**Cost.** A cold start still waits. So does a build that fewer than 2 running replicas have, and a replica that starts while a peer is down or
in its own trial run, unless its library is self-contained: 837 periods in the case, on two loaded cores. There, workers otherwise started after 6 to 11 periods in 18 of 19 restarts, and once after 100, on a loaded host.

**Why both rests stay open.** A changed control law may first differ in the last of the 1,024 steps. Stored fingerprints cover all of them, and at a fifth of a period each they take
205 periods of one core. Within the 50 periods of a rejoin, a replica must therefore either vote unconfirmed or stay out. It votes where it can count as the one faulty replica, and stays out
where it could be the second, or where no peer knows its build. Removing either known issue enlarges the other.
