# A fallback trip ended before it had been in force

An independent test of dispatch found it. A third command took effect while a second one covered the fallback, and the
loop then had no command.

**Cause.** A new command ended every record whose values were latching in its period.

**Fix.** It ends a latching fallback only if that is in force.

**Test.** `a_command_does_not_end_a_latching_fallback_that_has_not_been_in_force`.

**Cost.** None.
