# A timestamp from the future locked out all later ones

An independent test of dispatch found it. After a `--sequence` a year ahead and the documented recovery, a trip with the
right timestamp was refused.

**Cause.** A new numbering had to be below half of the highest number.

**Fix.** After a default number, a later timestamp in microseconds or nanoseconds also starts one, if it is within a
minute of its time of issue and the highest number is over a minute ahead of it. A counter stays below every default
number, as in 0.3.0, and has to continue above its highest value.

**Test.** `a_current_timestamp_follows_a_future_one_after_a_default_number`.

**Cost.** None.
