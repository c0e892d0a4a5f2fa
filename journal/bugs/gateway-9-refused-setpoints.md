# Refused setpoints ended in a step

Found by an independent test of the connectors. Equipment refused all power for 12 s while the controller ramped, and
then got 2,010 kW at once.

**Cause.** A refused increase counted as a success. Equipment that silently clamps had the same step.

**Fix.** A refusal at the safe value ends the feedback. At a higher value the equipment keeps its power and is offered
only 3% of `limit` more. Once it accepts that, the loop holds the safe values and ramps. Ending the feedback at every
refusal was rejected: it gives the sawtooth that `equipment_that_refuses_an_increase_keeps_its_power` forbids.

**Tests.** `equipment_that_refused_all_power_ramps_afterwards`, `equipment_that_refused_an_increase_ramps_afterwards`,
`equipment_that_clamped_the_setpoint_ramps_afterwards`.

**Cost.** The power dips to the safe value when such a limit lifts. While it holds, the deviation alarm is raised.

**After a dip.** A short dip of the setpoint erased the known clamp, which takes 2 s to detect again, so the power rose by
360 kW at once. The clamp now still applies after a dip of under 2 s, and after a longer one as soon as the read-back equals
it. The tests are `a_clamp_that_ends_during_a_dip_causes_no_step` and `a_clamp_that_ends_after_a_dip_causes_no_step`.

**The feedback.** It showed the agreed setpoint during a clamp, so the droop started from there: at 60.3 Hz, equipment that clamped 500 kW
to 150 kW stayed at 150 kW. The feedback now has the written value (`the_droop_starts_from_a_clamp_of_the_equipment`). Reporting the read-back
was rejected: the controller would stop rising at it, and nothing would find the end of the clamp. This costs two atomic loads per function and
period, and the inverter also reports `command deferred`.

**A short clamp.** One of under 2 s looked like a lagging read-back, and ended in a step. The gateway now learns from 8 changes that a read-back
has no lag. An ignored write then limits the next one and the feedback at once, without a dip (`a_short_clamp_ends_without_a_step`). If such
equipment begins to lag later, its power rises more slowly.

**With a lag.** That rule needed 8 changes and no lag. The gateway now learns the lag itself, in cycles, and takes a write as ignored after twice
that lag. Unless 8 samples show no lag, it only stops raising the value. The first fix also lowered it, and an independent test with a cached
read-back, whose lag varies, made the power oscillate. The tests are `a_read_back_whose_lag_varies_does_not_take_back_a_step`,
`a_clamp_ends_in_no_larger_step_than_the_lag_explains` and `equipment_whose_writes_lag_ramps_and_keeps_its_power`. After a node's start, the first
ramp of lagging equipment is slower until 3 changes have shown the lag.

**Open.** A clamp that is shorter than the lag gives the same responses as none until it has ended, and the writes lead by twice the lag
before they stop (`known_issue_a_clamp_that_is_shorter_than_the_lag_ends_without_a_step`). A smaller lead would slow every ramp of such equipment.
