# A command that waited for the clocks ended a newer trip

An independent test found it. Beside a replica that was down and a busy one, 900 kW took effect 7 s after a trip that
had been issued later.

**Cause.** The time of issue was taken after the wait for three clocks.

**Fix.** After a wait of 250 ms or more, the time of issue and the delay count from its start. If that leaves less than
250 ms, the first attempt is sent as a repetition.

**Test.** `a_command_that_waits_for_the_clocks_does_not_end_a_trip_that_was_confirmed_meanwhile`.

**Cost.** Beside busy replicas, a command that a later one has overtaken exits with 1.
