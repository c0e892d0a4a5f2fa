# The frequency from Sampled Values

The estimate is the phase difference of two successive cycles, so every change of the phase read as frequency: a jump, a fault, and the site's own power.
With Dynamic Containment's 3.2 pu/Hz and a reactance of 0.2 pu, the feedback is 0.1 s times the power's rate. The control law is identified by its
version and replayed from recordings, so the measurement was changed instead.

**The own power.** With one low-pass stage of time constant T, the loop gain should be at most 0.1 s / T, at any delay. That guess was wrong: with 0.12 s the closed-loop test
passed, but real nodes at 0.2 pu and 5 ms swung by 54 kW at 17 Hz. The test had given the controller the plant's power. The estimator's is a cycle's mean, and predictive
tracking raises the gain with it. With that corrected, at periods of 2 to 20 ms and a step to 49.7 Hz:

| Time constants | At 0.2 pu | Least share of the response after 1 s |
|---|---|---|
| 0.12 s | Oscillates by 13 kW | |
| 0.1 and 0.02 s | Oscillates by 10 kW | |
| 0.07 and 0.05 s | Stable, but not at 0.25 pu and 20 ms | 97.8% with predictive tracking |
| 0.08 and 0.07 s, chosen | Stable, also at 0.3 pu | 96.4% |

The same filter would delay a trip at 62 Hz by 0.2 s or more, so estimates over 1 Hz from nominal bypass it. Containment is saturated there. Estimating the reactance was not tried.

**Jumps.** A jump is a triangular pulse of two cycles. A median over five cycles would remove one, but not two in succession. Marking the frequency invalid would raise
`device_failed` at each switching, and stand the site by in a fault of over 100 ms. So the value is held while the estimates of 1.5 cycles are over 0.05 Hz from their chord.
A ramp of any rate passes that test. After 0.3 s the estimates are taken anyway, so a noisy grid is measured as before, and filtered.

At first the filter caught up on the whole hold with the next estimate. That one can touch a pulse: the seeded test showed an error of 0.031 Hz, and 0.048 Hz with the
window's middle instead. An estimate now counts for at most one cycle, and the error is under 0.03 Hz in all 400 seeds.

**A collapse** has no phase. Holding the value for up to 5 s is the one place where the gateway repeats an old measurement for long. The site has ceased then, by voltages that
are measured throughout. Lost or bad samples still invalidate the frequency at once.

The reference plant gives the grid's true frequency and has no angle. The coupling is in the closed-loop test and in the example's merging unit.
With it and the filter in the plant, 98 of the inverter's 99 tests passed. The other has the golden digests that show the control law unchanged, so the plant stayed as it is.

Reading 60 s of one stream from a capture takes 0.46 to 0.48 s of CPU before these changes, and 0.58 to 0.62 s with the hold and the spline: 1% of a core.
