# An outdated counter value ended a trip once the history was full

An independent test of dispatch found it. After `--sequence` 8, 9 and 10, number 3 on a slow link ended a trip with a
default number, and 8 was then accepted again.

**Cause.** The fix of [command-21](command-21-new-numbering-dropped.md) let the newest default number stand in for an
evicted one, but did not require the new number to exceed that one.

**Fix.** The number must exceed the highest one's time of issue in microseconds, as the evicted default number did.

**Test.** `an_outdated_counter_starts_no_new_numbering_after_a_default_number_that_fills_the_history`.

**Cost.** None.
