# The SunSpec gateway

## Problem

Every device needed a Rust program, which had no place for settings and no way to report an error. A Modbus exchange
takes milliseconds to seconds, and a device method may take microseconds.

## Choices

| Question | Options | Choice |
|---|---|---|
| Point definitions | The crate `sunspec` has a struct per model, but no names, units or scale factor links at run time, which a mapping by configuration needs. The published JSON files are mostly prose | A table of 205 rows, generated from pysunspec2. One test compares it, and another decodes every point from a server |
| Hand-over to the worker | With `try_lock`, a preempted I/O thread makes the worker drop a value. Separate atomics can mix two periods' setpoints | `triple_buffer`, which is wait-free and does not allocate |
| Age | Repeating the last poll until it expires shows age 0 for an old value. An age in the frame changes the wire format | Send each poll, and NaN in the periods between, so that the existing ages apply. The interval may be at most half the age limit |
| Units | A free multiplier is what most gateways have, and a slip in it is a factor of 1,000 | Convert from the declared units. `base` is accepted only for a unit that the gateway does not know |
| Where the tables are | Under each node, the two lists of addresses could differ in order and cross two loops | Under the site, with one list |
| A failed write | Only an alarm: the feedback would claim that the setpoint was applied, and the equipment would step to full power on its return. Counting a miss: that blames the replicas, and starts the ride-through latch | Send no feedback (`is_output_confirmed`). The inverter already stands by without it, and ramps up afterwards |
| After a refusal | Retrying in the next cycle makes the power alternate at 25 Hz if P is accepted and Q is refused | The safe setpoints for 2 s |
| A setpoint beyond `limit` | Clamping outputs a value that no replica signed | The safe setpoints, and an alarm |
| Order of writes | Enabling first would activate whatever value an earlier client left | Revert settings, value, mode, enable, each read back |

## Limits and doubts

- The SunSpec specification's text was not available, only the model definitions. They do not say which write restarts a
  revert timer. The gateway writes the value in every cycle, also writes the enable flag if the remaining time is below half or
  unknown, and refuses power if the remaining time is 0. The test server's timer follows the same reading of the definitions.
- A scale factor that changes between the read and the write of one cycle gives one wrong write. The read-back detects it, and the safe
  setpoints follow. Modbus has no conditional write.
- A battery whose heartbeat is already frozen when the sensor node starts is trusted for `heartbeat_timeout_s`.
- The first run by hand, on an overloaded host without ride-through, showed the power dropping to 0 for one interval whenever
  a cycle sampled a missed period. That is the configured policy, so the manual's example enables ride-through.
- The first version sent each poll in exactly one frame. On an overloaded host at 20 ms, the replicas declared 4 of 5
  consecutive frames absent, among them both that carried a poll, and the inverter dropped from 2,500 kW to standby for 2 periods.
  The one frame that arrived followed a poll, so a reading is now repeated up to twice. The age is then up to 2 periods too low.
- At 2 ms with polls every 40 ms, the MPC's output alternated between 492 and 509 kW for a command of 500 kW. It corrects
  with a high gain from a reading that is up to 20 periods old. `droop` held 500 kW, so the manual uses that.
- With 50 ms per request a poll took 105 ms, and the inverter stood by with stale input although no request failed.
  `check-sunspec` now reports that. `docs/sunspec.md` has the measured rates.
