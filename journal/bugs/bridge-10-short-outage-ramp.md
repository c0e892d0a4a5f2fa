# An outage of 0.7 s restarted the ramp

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** After exception 11 for under 1 s, the site ramped up from 0.

**Cause.** The pause between two probes could double the outage, which then exceeded `resume_timeout_s`.

**Fix.** The first second of an outage has no pauses.

**Test.** `a_unit_that_is_dead_for_under_1_s_returns_to_its_power_without_a_ramp`.

**Cost.** A dead unit occupies its bridge for up to 1 s longer.
