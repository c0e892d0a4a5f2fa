# `preflight` passed at 50% loss

An independent test of the operator's tools dropped half of the datagrams on every link. `preflight` warned, said that the host can
hold the period, and exited with 0.

**Cause.** Loss had only a warning threshold.

**Fix.** A link fails if it loses over 2% of the round trips, which is about 1% of its datagrams.

**Test.** A new row of `a_link_is_judged_by_its_round_trip_clock_offset_and_loss`.

**Cost.** None.
