# `preflight` passed a step that is too slow in every 100th period

An independent test of the operator's tools ran a step of 50 ms in every 100th period, at a period of 20 ms.

**Cause.** `preflight` timed 101 steps and discarded the longest as a possible stall of the host. It also ignored a command under which the step timed out.

**Fix.** It times the same steps twice, and takes each one's shorter time, so it need not discard one. A run goes on for 250 ms or up to 2,000 steps.
A timeout counts as a step of 5 s.

**Test.** `preflight_fails_a_step_that_exceeds_the_period_once_in_100_periods`, `preflight_fails_a_step_that_times_out_under_a_command`.

**Cost.** The steps take at least twice as long to time. A slow step beyond the run is not seen, and the longest step counts for one loop, although
several loops of a worker can have theirs in the same period.
