# The restart marker replaced a commissioned revert value

**Found by.** An independent test of the gateway's fixes.

**How it showed.** With `revert_timeout_s = 0`, the gateway replaced a revert value of 0% by 99.99%. Equipment whose own watchdog applies that register
raised a trip of 30% to 99.99% when the actuator node died.

**Cause.** The marker of [gateway-29](gateway-29-disabled-function-after-restart.md) was one count from the safe value, whatever the register held.

**Fix.** The gateway changes only a revert value of 0 or 100%, by one count, and never writes any other.

**Test.** `the_restart_marker_changes_only_a_default_revert_value_by_one_count`.

**Cost.** Equipment with another revert value has no marker, so the open cases of gateway-29 and [gateway-35](gateway-35-restart-before-write.md) apply to it.

**Open.** A commissioned 0 or 100% cannot be told from the default, and moves by one count, at most 1% of `limit`
(`known_issue_a_commissioned_revert_value_of_zero_is_kept`). Removing the marker was rejected: on all equipment, a function that was disabled at its reset
value would be enabled again, and a restart before a write would lose a limit.
