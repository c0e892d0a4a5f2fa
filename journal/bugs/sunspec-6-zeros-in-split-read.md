# One response of zeros counted in a split read

**Found by.** An independent test of cd37a280.

**How it showed.** On equipment with short reads it stopped the power, or disarmed the site.

**Cause.** Only the joined model was checked for zeros.

**Fix.** A part that turns to zeros counts only if the next read has it too, with the model's header between them. Discarding each such part is wrong: padding and a disabled function are zeros too.

**Test.** `one_response_of_zeros_in_a_split_read_leaves_the_power_unchanged`.

**Cost.** One more read of the model whenever a part turns to zeros.
