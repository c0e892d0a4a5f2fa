# A wrong wall clock gave false violations, or hid a trip

An independent test of the evidence tools set the actuator node's clock back by 10 s and got hundreds of false violations. With
one replica's clock 20 s behind, no incident could be read.

**Cause.** Segments were ordered and matched by intervals on each host's wall clock.

**Fix.** The intervals are on the timeline, as in [evidence-5](evidence-5-incident-age.md). `--time` is tried on the actuator
node's wall clock, and then on the timeline.

**Test.** `a_clock_that_is_set_back_causes_no_false_violation`.

**Cost.** Incidents that earlier versions saved keep their wall clock times.
