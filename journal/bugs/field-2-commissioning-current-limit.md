# Commissioning drew 93 A from a battery whose limits were 0 A

**Found by.** An independent test of cd37a280.

**How it showed.** 125 kW flowed for 6 s, and the loop was commissioned.

**Cause.** The limits only chose the sign.

**Fix.** The test current is compared with the limit before the first write and in each cycle. Of the permitted directions, the proof takes that towards a half charge.

**Test.** `the_proof_starts_only_within_the_current_limits_and_towards_a_half_charge`.

**Cost.** None.
