# `apply` raised `limit` above the rating

**Found by.** An independent test of cd37a280.

**How it showed.** Equipment of 1,000 kW got writes of 1,980 kW.

**Cause.** Only `check-sunspec` read the rating.

**Fix.** The record has it, and the check of a mapping compares it. With a record of 0.5.0 for equipment with model 702, a node refuses any higher `limit` until it is commissioned again.

**Test.** `an_edit_that_contradicts_the_record_is_refused`, `a_record_without_the_rating_permits_no_higher_limit`.

**Cost.** None.
