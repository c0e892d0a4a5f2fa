# A command that waited for the clocks ended a newer trip

An independent test found it. Beside a replica that was down and a busy one, 900 kW took effect 7 s after a trip that
had been issued later.

**Cause.** The time of issue was taken after the wait for three clocks.

**Fix.** After a wait of 250 ms or more, the time of issue and the delay count from its start. If that leaves less than
250 ms, the first attempt is sent as a repetition.

If both clock requests to a replica are delayed, the client cannot tell that from delayed responses. So the time of issue
stays the upper bound of [command-29](command-29-backdated-issue.md), and the frame's 4 spare flag bits hold the distance
to the lower bound in units of 250 ms. The step refuses a command that is not latching if a latching one was issued or
scheduled within that distance.

**Test.** `a_command_that_waits_for_the_clocks_does_not_end_a_trip_that_was_confirmed_meanwhile`,
`a_command_whose_clock_requests_are_all_delayed_does_not_end_a_trip_that_was_issued_after_its_start`,
`a_command_does_not_end_a_latching_one_within_the_uncertainty_of_its_time_of_issue`.

**Cost.** Beside busy replicas, a command that a later one has overtaken exits with 1. So does one that starts within a
round trip after a trip, if round trips take over 250 ms; sending it again succeeds.
