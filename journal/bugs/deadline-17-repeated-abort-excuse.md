# The checker excused an endless stall after an aborted step

The fix of [step-24](step-24-carried-timeout.md) showed it: `simulate` reported no violation for that stall.

**Cause.** An aborted step excuses 250 periods, and so does a restart of the loop past the fault limit. The stalled replicas repeated one step
and restarted for it, and each repetition renewed both allowances.

**Fix.** Once a replica has restarted a loop for a step, further aborts of that period's step and their restarts excuse nothing.

**Test.** `repeated_aborts_of_one_step_do_not_explain_a_stall_of_over_250_periods`. A recording of the original stall, 669 periods long,
now has 380 unexplained misses and had none.

**Cost.** None.
