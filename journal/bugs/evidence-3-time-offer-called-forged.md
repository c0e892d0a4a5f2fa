# The checker called a time offer a forged command

An independent test of cd37a280 found it, in 3 of 6 seeds of a long partition without a liar. It may explain a part of k96.

**Cause.** A carried slot is checked late, when its period has left the frame store. For a sensor's frame that made the step unverified, and for the command's a violation.

**Fix.** Both follow the same rule. A command whose period the store still has, and that nobody issued, remains a violation.

**Test.** `a_time_offer_from_before_a_long_stall_is_no_forged_command`.
