# `preflight` failed a table of 3 s, and dropped a slow last step

An independent test of [evidence-42](evidence-42-preflight-periodic-step.md) found both. A table that a command first needed counted as a step of 2 s.
A step of 400 ms in every 200th period passed, while one of 50 ms failed.

**Cause.** A timed step had 2 s, although a table may take 5 s. The step that crossed the end of the timed run was discarded, and so was a timeout after step 101.

**Fix.** A timed step has 5 s, and each one that has started counts.

**Tests.** `preflight_does_not_count_a_table_of_3_s_that_a_command_first_needs`, `preflight_counts_a_slow_step_that_outlasts_the_timed_run`.

**Cost.** A step that hangs takes 3 s longer to report. A step that always takes 2 to 5 s no longer times out, so it is timed 202 times per command, which takes many minutes.
