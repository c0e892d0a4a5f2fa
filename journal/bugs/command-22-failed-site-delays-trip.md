# A failed site delayed the trip of the others

A review of the code found it, and an independent test of dispatch showed it. With `--all`, a healthy site tripped after
11 s if its first attempt was late, and after 2.3 s beside two silent replicas.

**Cause.** Every clock request and attempt waited for all loops.

**Fix.** Loops wait 250 ms for others, so that healthy ones keep one activation and share their requests. Then the late
loops, or those without a time, go on as a batch with its own thread.

**Test.** `a_site_without_a_quorum_does_not_delay_the_repetition_of_a_trip_on_another`.

**Cost.** A site whose replicas answer over 250 ms after those of another gets a later activation.
