# Three replicas never confirmed an actuator node whose clock was slightly behind

An independent test of durability found it: with one replica down and a clock error of -0.75Δ, a restarted actuator node applied nothing.

**Cause.** The node raised its offset to the second highest upper bound less Δ, but confirmation by three replicas needs the highest too.

**Fix.** While it is tentative, it also rises to the third lowest upper bound less Δ, if that is within the range, so a liar gains nothing.

**Test.** `timeline::three_replicas_confirm_an_actuator_with_any_small_clock_error`. **Cost.** None.
