# The SunSpec gateway on equipment that differs from the example server

## Problem

The example server was written with the gateway, and shared its assumptions: a write reads back at once and exactly, an
exception is a refusal, and nothing but the gateway operates the contactor. Against another server, the gateway
reconnected a battery that had been disconnected at its panel, at 1,500 kW within 0.25 s. One "busy" took 2,000 kW to 0,
a clamped write gave a sawtooth of 6 s, a read-back that lagged 100 ms kept the site below 14 kW, and 90 ms of zeros
tripped it.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who may reconnect | Setpoints cannot tell a command from the automatic end of a trip: both are mode 3, then 1. A latch in the controller does not see a disconnection with the released mapping, and protects no other controller. A new setpoint breaks every mapping | The switch has four positions: closed, opened by the gateway, closing, and locked out. A lockout ends when 2 replicas report a command that took effect after it began. Connecting is requested once |
| A restart of the actuator node | Storing who opened the switch would miss a local action during the downtime | An open switch at the start is a lockout. That costs one command after a restart during a trip |
| The ramp | A ramp in the gateway outputs values that no replica signed, and needs a rate. Sending the safe setpoints as feedback contradicts the recording, which `check` compares with it | No feedback, for long enough that the controller restarts its own ramp |
| Feedback while disconnected | Withholding it always makes the input stale, which restarts the 300 s delay, so a trip would never clear | It is withheld only if the agreed power is not the safe one |
| A trip with the real contactor | The open contactor held the trip, and only the end of the trip closes it | The controller treats the contactor like the breaker |
| Errors | Classifying each as transient or permanent fails on the first one that is not listed, such as a response of zeros in model 704, whose scale factor of 0 would multiply the power by 10 | Any error leaves the output unchanged for 1 s. Nothing but the safe value is written while the settings or the scale factor differ from the prepared ones |
| Read-back | Exact comparison after each write | The next cycle's read and the measurement must be within 3% of `limit` of the setpoints of the last 2 s. Less power is only an alarm, since dropping to 0 helps nobody |
| Beyond `limit` | The safe value, as before, gives the sawtooth | Clamp. Equipment that refuses an increase keeps its last value |
| Implausible responses | Discarding them for good would hide a dead grid (0 Hz, breaker open) and an emergency stop beside it | Discard for 1 s. A model of only zeros is never used |
| Quiet time after connecting | A key that the user must discover | Successive connections without a response wait 0, 1 and 3 s |
| One connection | Both nodes would have to be one process | `check-sunspec` opens as many as the nodes will |
| A 480 V inverter | A comparison with nominal values needs knowledge of the controller | `check-sunspec` steps the controller on the readings for 30 simulated seconds, and reports its critical conditions |

## What failed

- The first interruption of the feedback was 1.25 s and 3 periods. At a period of 250 ms the power returned in one step of
  510 kW, because the sensor node repeats feedback for 4 periods and the controller accepts it for 2 more.
- Feedback before the first application was first switched off by the Modbus thread. One period's feedback escaped, and the
  power returned with a step of 322 kW. The device now decides that in the call itself.

## Limits

- A local disconnection while the gateway itself holds the switch open is invisible, except through `802.LocRemCtl`.
- A function that is disabled at the panel cannot be told from a restart, so it is enabled again, with a ramp.
- A read that takes longer than the controller's age limit still stops the power for that time.

## Tests changed

In `test_gateway.py`, three assertions described the behaviour that was wrong:

| Before | Now |
|---|---|
| `write_refused` with exception 3 removes the power in the next write | It uses exception 4, and the power must reach 0. Exception 3 is `equipment_that_refuses_an_increase_keeps_its_power` |
| `write_ignored` stops both powers | `equipment_that_ignores_writes_raises_an_alarm` and `equipment_that_stores_more_than_the_setpoint_gets_the_safe_value` |
| A setpoint beyond `limit` gives the safe values | `a_setpoint_beyond_the_limit_is_clamped`, which also asserts that the limit is never exceeded |
