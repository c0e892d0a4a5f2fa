# SunSpec: one rule for writes, one latch, one validation

## The problem

An independent test showed 26 bugs of the gateway that its simulation had missed. The simulated equipment checked who may write, but not what.
Three bugs came from the limiter for clamps, and four from state that the gateway had read and then forgot.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The end of a clamp | Stop and let the controller ramp (before): a clamp that rises by 10 kW/s gave 1 to 3 stops in 25 s. Follow the read-back in each cycle: 75 kW per 40 ms is 1,875 kW/s, by calculation. Follow it once per 300 ms | The last, which equals the default dispatch ramp. The limiter works on magnitudes, so no result has another sign than the setpoint or a larger magnitude |
| A power limit | Measure it from 0 instead of from its safe value, or leave it out of the limiter | Left out: the end of a clamp on a limit moves no power by itself |
| A changed revert value | Only keep the timer from expiring: the power still comes after SIGTERM. Restore it and go on: that undoes an action at the panel. Restore it and latch | The last |
| What sets the latch | Any read of a missing setting, or only those that the timer or the gateway will undo | The latter. Other settings stay visible, and a bridge's zeros would otherwise need an operator |
| The time of a stop | Always up to 60 s, or until the equipment must be safe | The latter. A restart by `apply` would otherwise stop all loops for 60 s beside one dead unit |
| A dead unit | Back off each model: 7 accesses with their own pauses still fill a bridge. Probe only model 1: a trip never reaches a unit of which only the battery returns | One rotating probe after a whole failed cycle. In the simulation, 20 s cost at most 50 requests of 50 ms, against 19.5 s of the bridge before |
| Function code 6 | Record it at commissioning, or repeat a refused write | The repeat, which needs no new record. A refused write has had no effect, so it is safe for `arm` too |
| Parameters after `set` | Ask the replicas from the device nodes, which is a new protocol. Refuse such a `set`, which is documented usage. Make the gateway tolerate it | The last: a continuous reading passes the filter, and a step after an interruption becomes a ramp. The file's parameters remain the exact rule |

## A wrong guess

A test armed a site 20 s after a disconnection at the panel. Refusing `arm` during any trip failed it, because the controller is then in mode 4 for 300 s.
The test had encoded the bug. It now asserts the refusal, and arms after the trip.

## Tests

The equipment now also checks each value of each test against the agreed setpoints. `simulation/behaviors.rs` runs all 36 pairs of 9 behaviors with and without a trip,
with random tables, parameters, revert times and restarts.

## What stays open

The latch is lost with the actuator's disk. Storing it in the equipment is a write that the first rule forbids. Latching on an empty disk would make each replaced host need `arm`.
