# A late battery behind a refused model was never found

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The equipment always refused model 703, and an unmapped model 802 appeared after the start. The gateway wrote in local control, without an alarm.

**Cause.** Since a fix of [gateway-33](gateway-33-models-behind-unreadable-one.md), the periodic check read the first refused header instead of the end of the list.

**Fix.** It reads the end and every refused header.

**Test.** `a_late_battery_behind_a_refused_model_is_found`.

**Cost.** One more request per refused model in 25 cycles.
