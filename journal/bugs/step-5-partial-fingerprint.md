# A trial run that was cut short gave a fingerprint

An independent test of users' controllers found it. With a table of 2 s, two control laws voted together. A slow or paused replica exited with 2.

**Cause.** The parent took the last digest, whatever had ended the child: 1 s of processor time, 20 s of real time, or a signal.

**Fix.** A step gets 5 s of processor time, and only time in which the child sleeps counts as blocked. A killed run is repeated, and is an
error after 4 attempts. If a step hangs, or crashes twice, the fingerprint also covers the code's file. Refusing such a controller would
have stopped deployments that run today.

**Test.** `a_slow_or_failing_first_step_hides_no_change`, `a_trial_run_that_is_killed_is_repeated_or_gives_no_fingerprint`.

**Cost.** Different builds of a controller that fails in the trial run refuse each other. A hang there delays a cold start by 5 s instead of 1 s.
