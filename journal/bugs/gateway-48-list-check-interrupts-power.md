# The check of the list of models interrupted the power

**Found by.** An independent test of the gateway's fixes.

**How it showed.** An inverter with 42 ms per request refused two unmapped models. 6 or 7 of 165 writes were far below the command, and `status` was Healthy.

**Cause.** Since the fix of [gateway-39](gateway-39-late-battery-behind-refused-model.md), one cycle read the end of the list and every refused header, so the readings became stale.

**Fix.** These reads are spread over the 25 cycles, one at a time. After a reconnection, the end of the list is read too.

**Test.** `the_check_of_refused_models_keeps_the_readings_recent`.

**Cost.** None: each header is read about as often as before.
