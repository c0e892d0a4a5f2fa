# Two commissioning commands lost one's record

**Found by.** An independent test of cd37a280.

**How it showed.** Both exited with 0, and `equipment.toml` had one loop.

**Cause.** Each wrote back the file that it had read at its start.

**Fix.** The command holds the file's lock from before that read. A lock only around the write would still let two commands prove, and claim, the same equipment. It reads the file again before writing, for edits by hand.

**Test.** `test_concurrent_commissioning_keeps_the_record_of_each_command_that_succeeds`.

**Cost.** A second command waits up to 30 s, and is then refused.
