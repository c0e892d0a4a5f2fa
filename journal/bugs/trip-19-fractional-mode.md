# `mode=0.5` ran the site

**Found by.** An independent test of the inverter behind the SunSpec gateway.

**How it showed.** `dispatch` confirmed 0.5, 2.4 and 2.5, which ran, ceased and tripped the site.

**Cause.** A command field had only a range, and the controller rounded the mode.

**Fix.** A Rust controller can mark integer fields. Replicas and scenarios refuse a fraction there, also in a fallback. Stored commands, and the scenarios
in stored recordings, stay valid.

**Rejected.** A flag in the description: recordings contain that, and users build it as a literal.

**Test.** `a_fractional_mode_is_refused`, `an_invalid_command_in_a_scenario_is_named`, `a_recorded_scenario_may_have_a_fractional_mode`.

**Cost.** None.
