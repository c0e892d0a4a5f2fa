# At long periods an incident held no state

An independent test of the operator's tools tripped a loop at a period of 100 ms. `replay` re-executed no step.

**Cause.** Replicas recorded a state every 512 periods, and an incident starts at most 30 s before its trigger.

**Fix.** They record one at least every 20 s.

**Test.** `a_state_is_recorded_every_20_s_at_a_long_period`.

**Cost.** Two divisions per certificate, and more records at periods above 39 ms.
