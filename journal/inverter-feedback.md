# Resuming the inverter after misses and lost state

## Problem

In a missed period the actuator holds zero power. If the controller then continues from its own last output, the
inverter gets a step of up to 2.5 MW. After lost state, the controller may also have forgotten a trip.

## Where the ramp continues from

| Option | Result |
|---|---|
| The controller's last output | A step after every miss |
| Always the feedback | Right only if the feedback is exactly one period old. At two periods, odd and even periods ramp independently, so after one miss the output alternates between them. Rejected by reasoning, not built |
| The feedback, when it shows a held value or none of the last 4 outputs (chosen) | No step with prompt feedback; with late feedback, one excursion and then a single ramp. 32 bytes of state |

No controller can correct an output that it computed before the miss was reported. An actuator that must never pass a step
has to limit the ramp itself. In the simulator, cutting the links to the actuator for 2 or 10 periods gave 750, 0, ..., 25,
50 kW, but for 1 period it gave 750, 0, 751 kW.

## The step after a single miss stays

The miss of period `k` is signalled at the tick on which the frame of `k + 1` is sampled, so that frame still reports
`k - 1`. Nobody upstream of the actuator can know better in time:

| Option | Verdict |
|---|---|
| The sensor node reports a miss whenever the feedback is absent at the tick | A lost datagram, or an application in the last hop of the period, looks the same. Measured below |
| The sensor node waits for the feedback | It takes up to one delay bound, after which the frames count as absent. One miss would contest the next slot. Not built |
| A replica assumes the safe value when it skipped a period | Misses the usual case, in which the slot was decided but the votes were late. With ride-through it would cause the step that it is meant to prevent. Not built |
| The actuator limits the ramp | It would apply values that no replica signed |

The largest fall of the delivered power from 750 kW, with the inverter's 20 ms lag:

| The frame after the period reports | The period was missed | Only its feedback was late |
|---|---|---|
| The previous feedback (kept) | 71 kW | 0 kW |
| A miss | 413 kW | 394 kW |

So the premise was wrong. After 2 ms the inverter is still at 90 % of its power, and returning to the old setpoint is the
smallest disturbance; a ramp from zero makes the dip six times deeper even when the miss is real. A test pins this. A site
whose inverter must not see the step in its setpoint enables ride-through, under which outages of 1 to 100 periods gave no
step above 41 kW.

## Ride-through

The policy is one state machine, which the checker also runs, so its own tests use literal values. Three things were not
obvious:

- The count starts at the first application. Otherwise an actuator that starts a second before its replicas latches.
- A latch that refuses everything also refuses a trip. The first rule for admitting one required every ramped setpoint at
  its safe value, and failed in the simulator because the cooling setpoint stays under control during a trip. The rule now
  looks only at setpoints that are not ramped.
- An agreed standby cannot serve as the operator's reset, because the controller outputs standby by itself after an outage.

## What to output before the feedback is known

Standby would erase the trip that the actuator holds, and trip would cause a 300 s outage after every cold start. The
breaker resolves this: it opens on trip and closes only on run, so standby changes nothing and the trip stays visible.

## The MPC model at other period lengths

A model fixed at 2 ms predicts a slow plant and so has a high gain. At a period of 100 ms the plant settles within one
period, and a hand estimate put the closed-loop pole outside the unit circle. The matrices are therefore computed from
the period length on first use. A test covers 0.25 ms to 1 s with one extra period of delay.

## Recorded events

The GB frequency of 9 August 2019 (360 rows; supported by National Grid ESO Open Data) was simulated for 359 s on 2 loops,
once with no fault and once with a replica that equivocates and signs false outputs. All 359,000 applied setpoints were
identical, with no miss. After the first second they were on average 2.5 and 3.7 kW from the Dynamic Containment curve,
and at most 48 kW (1.9 % of the rating); that includes sensor noise and the MPC's lead over the inverter's lag.

With the Toledo record of the Iberian blackout of 28 April 2025 (LEMUR, Universidad de Oviedo), the site went to full
power as the frequency fell, ceased when the voltage collapsed, and tripped.

The committed test replays that file at 50 ms, and at first was 61 kW off the curve on the steepest slope. The testbed
started a trace one period early, which 2 ms had hidden in the noise. The testbed was fixed, not the tolerance.

Saving the GB file with spreadsheet day numbers made the reader take 359 s for 4 ms, with no warning. Such a column is now
rejected unless its name gives the unit.
