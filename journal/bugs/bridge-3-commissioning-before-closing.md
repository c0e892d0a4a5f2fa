# `--commission --close` refused equipment for being open

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** It failed for a battery whose current limits are 0 A while it is open, and for an inverter that connects only with its battery.

**Cause.** The limits and the other switches were checked before the closing.

**Fix.** If the proof closes a switch, both checks follow the closing, and each waits up to 20 s. No test power flows before they pass.

**Test.** `the_current_limits_of_an_open_battery_count_once_it_is_closed`, `an_inverter_that_connects_only_with_its_battery_is_proven_once_that_is_closed`.

**Cost.** A battery that permits no power is closed for 20 s before the refusal.
