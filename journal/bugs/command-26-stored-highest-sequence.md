# An outdated sequence ended a trip after the upgrade

An independent test of dispatch found it. Under 0.3.0, a scheduled trip with number 10 followed number 12. After the
upgrade, 11 and 12 were accepted.

**Cause.** The newest explicit number of a state of 0.3.0 counted as its highest.

**Fix.** The highest of the newest consecutive explicit numbers counts, unless it was far too high.

**Test.** `the_highest_sequence_in_a_state_of_release_0_3_0_need_not_be_the_newest`.

**Cost.** None.
