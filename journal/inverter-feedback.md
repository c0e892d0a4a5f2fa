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

Saving the GB file with spreadsheet day numbers made the reader take 359 s for 4 ms, with no warning. Such a column is now
rejected unless its name gives the unit.
