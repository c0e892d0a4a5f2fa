# `check-controller` ignored what happens outside a step

An independent test of clients and connectors found it. It passed an initial state from `getpid()`, globals that other functions write, stored NaN and a changed rounding mode,
and died of an `abort` in `write_safe_setpoints`.

**Cause.** Those functions ran only in the command's own process, and nothing examined their effects.

**Fix.** Initial states are compared with the new process of step-11. `write_safe_setpoints` runs in a step process on all recorded
setpoints, and the globals are compared around both functions. The bits of a plain NaN at one offset in two loops fail the check. The
rounding mode is restored after each call of a C function, so it cannot reach another loop.

**Test.** `check_controller_fails_what_differs_in_a_new_process_or_fails_outside_the_step`, `a_rounding_mode_ends_with_the_step_that_set_it`.

**Cost.** Two reads of the control register per C call. An integer of 0x7fc00000 or 0xffc00000 in the state is taken for NaN.
