# Replaced keys stayed valid on a timeline behind the clock

An independent follow-up test found it. One faulty replica put a checkpoint in force that only revoked keys had signed.

**Cause.** Retirement compared a certified period with the wall clock, and the file kept a layout for all loops or none.

**Fix.** A layout ends for a loop with the first new certificate that the present keys verify, and the same write
records that.

**Test.** `a_timeline_behind_the_clocks_survives_new_keys_a_new_period_and_a_move`.

**Cost.** One more write after a change.
