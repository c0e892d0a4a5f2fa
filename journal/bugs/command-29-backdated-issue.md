# A delayed clock response backdated a command

An independent test of commands found it. With clock responses that were 1 s late, an outdated `--sequence` ended a
confirmed trip, and a stop with a default number was refused as superseded.

**Cause.** The fix of [command-28](command-28-delayed-issue.md) subtracted the whole wait from a time that was already
behind by the response's delay. The time of issue so preceded the start of `dispatch`.

**Fix.** Only the wait until the answered request was sent is subtracted from each replica's time, which gives an upper
bound for the start. That alone would let a delayed request pass a newer trip again, so a request whose round trip
exceeds 250 ms is repeated once, and the shorter round trip counts.

**Test.** `delayed_clock_responses_do_not_date_a_command_before_a_confirmed_one`.

**Cost.** One more round trip per attempt on a link that slow, at most about 2 s. If both requests to two replicas are
delayed, the time of issue is late by the shorter delay, which the command [declares](command-28-delayed-issue.md).
