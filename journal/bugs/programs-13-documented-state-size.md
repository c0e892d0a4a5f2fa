# The documented state size was refused with 3 or more command fields

An independent test of cd37a280 found it. With 8 fields, the limit was 275 bytes below the documented 16,384.

**Cause.** `STATE_SIZE_MAX` left 640 bytes for the commands and the other parts of a loop's state.

**Fix.** It leaves 1,024.

**Test.** `the_documented_state_size_is_accepted_with_the_most_command_fields`.

**Cost.** Buffers for one state are 384 bytes larger.
