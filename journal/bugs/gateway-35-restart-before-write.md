# A restart of the equipment just before a write lost a power limit

**Found by.** An independent test of the gateway.

**How it showed.** With `revert_timeout_s = 0`, equipment restarted between the read of model 704 and the write. A held limit of 30% stayed
disabled until a `dispatch`.

**Cause.** The gateway's own write restored the value, which [gateway-29](gateway-29-disabled-function-after-restart.md) took as evidence of a panel action.

**Fix.** The evidence is a revert value that is written only while the function is prepared and enabled.

**Test.** `a_restart_between_a_read_and_a_write_does_not_disable_a_power_limit`.

**Cost.** One more write per preparation.

**Open.** Equipment without a revert value still has only the value
(`known_issue_a_restart_before_a_write_does_not_disable_a_power_limit_without_a_revert_value`). Writing only changes was rejected: it leaves the
fault for a changing limit, and such equipment needs another watchdog, which may count on the writes.
