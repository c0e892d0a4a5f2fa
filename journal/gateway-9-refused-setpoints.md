# Refused setpoints ended in a step

Found by an independent test of the connectors. Equipment refused all power for 12 s while the controller ramped, and
then got 2,010 kW at once.

**Cause.** A refused increase counted as a success. Equipment that silently clamps had the same step.

**Fix.** A refusal at the safe value ends the feedback. At a higher value the equipment keeps its power and is offered
only 3% of `limit` more. Once it accepts that, the loop holds the safe values and ramps. Ending the feedback at every
refusal was rejected: it gives the sawtooth that `equipment_that_refuses_an_increase_keeps_its_power` forbids.

**Tests.** `equipment_that_refused_all_power_ramps_afterwards`, `equipment_that_refused_an_increase_ramps_afterwards`,
`equipment_that_clamped_the_setpoint_ramps_afterwards`.

**Cost.** The power dips to the safe value when such a limit lifts. While it holds, the feedback still shows the agreed
setpoint, and the deviation alarm is raised.

**After a dip.** A short dip of the setpoint erased the known clamp, which takes 2 s to detect again, so the power rose by
360 kW at once. The clamp now still applies after a dip of under 2 s, and after a longer one as soon as the read-back equals
it. The tests are `a_clamp_that_ends_during_a_dip_causes_no_step` and `a_clamp_that_ends_after_a_dip_causes_no_step`.

**Open.** A new clamp that lasts under 2 s looks like a lagging read-back, and ends in a step (`short_clamp_ends_in_a_step.py`).
