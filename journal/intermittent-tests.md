# Tests that failed now and then

The project's own runs beside other load showed five.

| Test | Cause | Change |
|---|---|---|
| `a_site_survives_a_rolling_restart_and_a_host_replacement` | It read a metric once, right after an alarm. The alarm starts when one loop lacks a timely vote, and the metric counts a loop only at a later application. This is from the failing line and the code; the failure was not reproduced | It waits for the same value |
| `test_a_rust_device_gets_its_settings_and_reports_errors` | It ran `status` once for each queued output. When that took longer than the period of 50 ms, it never reached the outputs after the change. Adding 0.8 s to each `status` reproduced a timeout | It runs `status` only for the newest output, and now also checks the valve in its first wait |
| The deployment test of changed loop numbers | A node that should have refused to start ran for ever, and `run_command` had no timeout | Each command is killed after 180 s, which fails the test |
| `two_runs_share_a_machine` | Sleeping workers without real-time priority | None: [launcher-priority](launcher-priority.md) had removed the cause |
| Two tests in `isolation.rs` timed out | Inferred: they forked while an expected failure printed its backtrace, and the child inherited the held locks | Expected failures in that binary fail without the panic hook |

None of these changes the product.

## A trial run that panics, beside a backtrace

`known_issue_a_lock_that_the_trial_run_poisons_…` failed in 8 of 18 runs of its suite on a loaded host. A debugger showed its forked child waiting for the lock of the panic hook.
Three other tests panicked in the test process and held that lock while they printed a backtrace, and a fourth waited to replace the hook. They now unwind without the hook.
