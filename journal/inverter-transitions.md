# The inverter's transitions and faulty readings

## Problem

Version 2 of the controller gave wrong setpoints under its defaults, in four ways:

| Cause | Example |
|---|---|
| A loop without a command ran a built-in dispatch | 750 kW after a timed command had expired |
| The dispatch ramp was a state of its own, which nothing tied to the delivered power | 1,948 kW of discharge for "charge at 500 kW" after standby |
| Skipped periods counted as a normal grid | Run mode 2 s after 56 Hz |
| Any finite reading was believed, with an unbounded gain | 2,500 kW from an inverted power reading |

## Where the demonstration dispatch lives

| Option | Verdict |
|---|---|
| Scenarios send a command to every loop at the start | A contested fifth frame during start-up, a decode in every step, and an expired command would return to it. Not built |
| A second set of controllers for scenarios | Another fingerprint, and a configuration could select it. Not built |
| A second initial state, which the first command ends (chosen) | 8 bytes of state and the same fingerprint. The manifest already says whether a recording is from a deployment |

`ClosedLoop` starts with that state too, so `check-controller` and `preflight` run the whole law and not only standby.

## Resuming

Always restarting at 0.1 pu/s would turn a 4 ms outage into 10 s of reduced power, and would be too slow after momentary
cessation. Always returning at 5 pu/s puts 2.5 MW on the grid in 0.2 s after an outage of any length. The threshold of 1 s is
an estimate; it equals the default time to the ride-through latch.

The first version pulled the dispatch towards the delivered power in two special cases, an interruption and a battery limit.
The random test failed on its first seed: a limit ended in the period in which the command reversed, and the power went from
-250 to -400 kW for a command of +400. One rule for every period replaced both. It needs a tolerance of 25 kW, because
the MPC leads a ramp by a few kW and would otherwise pull the ramp along. Two later failures were faults of the test's rules:
the delivered power lags a rising setpoint, and a single miss reaches the feedback late. After that 5,000 seeds passed.

Reading the code for the same kinds found three more faults: no reading could trip while another channel was unknown,
a hot heatsink did not limit Q, and the output ramp continued from any feedback value, even one of the opposite sign.

The enter-service limit used to clamp the dispatch after the ramp, so freezing the ramp for the droop did not freeze the power.
It now limits the ramp's target. At 60.1 Hz OpenDER holds 196.8 kW, and so does this. OpenDER also holds the dispatch against
a new command outside the deadband; that was kept.

## Power readings

The MPC's gain from the reading to the setpoint is about 1.2 at 2 ms, so an inverted reading was unstable. Ignoring a reading
that is far from the model would switch at the threshold. A clamp is continuous, and the model follows the setpoints, so the
steady error is below the clamp of 10 kW. With so little feedback the MPC trusts its
model, and its setpoint of 925 kW on the way to 750 would be delivered by a faster inverter, so the lead is limited to 20 kW.

The discharge limit was converted without the inverter's losses, hence 509 A for 500.
Closing a loop on the DC current would add a reading that can fail; a static 3 % and a second voltage do not.

## Plausible ranges

A field in `Channel` would break struct literals in Rust and the layout in C, so the ranges are an optional method and an optional
symbol. The site's operating ranges were too narrow: 1.35 pu or 5,000 ppm would have been ignored instead of tripping.

## Cost

Instructions per steady step under callgrind, in the dev profile. The later rows include other changes to `Program`, about 100.

| Code | Merge | Whole step |
|---|---|---|
| Version 2 | 1,205 | 3,397 |
| Ranges in two arrays beside the channels | 1,099 | 3,802 |
| Ranges inside segments of a fixed length (chosen) | 962 | 3,665 |

The controller's state grew from 120 to 152 bytes.
