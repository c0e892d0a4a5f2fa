# A timestamp from the future locked out all later ones (partly open)

An independent test of dispatch found it. After a `--sequence` a year ahead and the documented recovery, a trip with the
right timestamp was refused.

**Cause.** A new numbering had to be below half of the highest number.

**Fix.** After a default number, a later timestamp in microseconds or nanoseconds also starts one, if it is within a
minute of its time of issue and the highest number is over a minute ahead of it. A counter stays below every default
number, as in 0.3.0, and has to continue above its highest value.

That stays open, because the two cases have the same signed input. After 10, 11000 and a default number, 12 is the
next value if 11000 was a mistake, and an outdated command if it was not. Accepting it lets an outdated command end a
trip, as [command-30](command-30-outdated-counter.md) showed. Only a new kind of command could tell them apart.
An attempt that let a counter start a numbering after a default number accepted 12, and also the outdated number in
`the_highest_sequence_outlasts_its_record_and_locks_out_no_other_numbering`. It was not kept.

**Test.** `a_current_timestamp_follows_a_future_one_after_a_default_number`, and the expected failure
`known_issue_a_counter_cannot_continue_below_a_value_that_was_far_too_high`.

**Cost.** None.
