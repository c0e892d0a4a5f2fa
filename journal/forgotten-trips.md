# Trips after lost state, and conditions

## Problem

With a checkpoint interval of 11 s, a crash of all nodes 30 periods after a trip brought the inverter back to 500 kW after 2.7 s
instead of 300 s, if its breaker had closed meanwhile. An undervoltage that began after the last write tripped at 32.8 s instead of
21 s. `status` said Healthy for a tripped site, and for one whose command of 0 kW droop had deferred for 100 s.

## Forgotten trips

| Option | Verdict |
|---|---|
| Write the checkpoint sooner after a trip | Leaves a window of 16 periods and a write. Not built |
| The actuator node writes its held mode to disk | From a worker, a page fault or write can block a period; from another thread there is a window of 10 ms. Not built |
| Always assume a trip after lost state | Sound, but two crashed replicas would cost 600 s of power. Not built |
| Assume a trip unless the actuator's feedback rules it out (chosen) | No window. A crash of all nodes costs the 300 s delay |

An actuator node holds an applied trip through any number of misses, so its feedback is evidence, but a new process reported standby
just like one that had survived. It now sends no feedback until its first application, unless the file `stopped_loops` says that the
previous process ended in order with nothing to remember. The controller must decide in the first step of the epoch, because that
step's setpoints replace what the actuator holds. So devices that start after the replicas also cause the delay.

Feedback is withheld only for controllers that declare a critical condition. An existing controller that gives no setpoints until it has
feedback would otherwise never start. Withholding it also hid a real actuator node from a simulated sensor node, which a test found; the
node now sends an empty datagram instead.

The first version assumed a trip for any loop that had had readings. A cluster that was killed during commissioning then came back
tripped without ever having run, so the assumption now starts with the first command, which is saved at once. A state of version 3 starts
without it, because its actuator node wrote no `stopped_loops`.

Trip timers count the whole gap if the first reading is in their range. A missing reading first counted too, which tripped a
SunSpec site after an orderly restart, because polled equipment has no reading in most periods. The site now stands by until one arrives. The undervoltage case trips at 20.9 s. After a
short outage with an old checkpoint the power still ramps from 0, in 5.8 s for 1,500 kW: the controller cannot tell a 0.6 s outage after
4 s of lost steps from a 4.6 s outage.

With a period of 2 ms on a loaded machine, 3 of 15 restarts of the replicas tripped the site, because the first slot's frame came
after its cutoff. Letting a step decline to give setpoints would have added a kind of result to the engine, the checker and the alarms.
Instead the first slot of an epoch waits up to 4 periods for its frames.

## Conditions

| Option | Verdict |
|---|---|
| A further setpoint | Changes the wire format and every device |
| A function of the state that the node calls | Runs users' code outside its process |
| A value that each step returns | Changes the state layout of every controller, and costs every step |
| A declared byte of the state, read from each checkpoint (chosen) | No call, no cost per step and no new format. Events shorter than 16 periods can be missed |

The inverter's new fields are the 3 unused bytes of its phase, so version 3 converts by copying. Its fingerprint changed, which would have ended
the re-execution of stored incidents. Recordings of an earlier version are now re-executed from the converted state, comparing setpoints:
210 of 210 steps of the stored incident are reproduced.

## Tests changed

- The inverter's golden digests follow version 4, and the conversion test uses 5 as the unknown version.
- `after_lost_state_the_controller_waits_for_the_feedback_and_the_breaker` gives a state that has been in service its feedback in the first
  step. Without it, `lost_steps` expects a trip.
- `a_command_of_version_0_1_0_stays_with_its_loop_...` stops one actuator node with SIGTERM before it kills the rest, since it expects power afterwards.
