# `apply` of a table that differed from `equipment.toml` stopped both device nodes

**Found by.** An independent test of cd37a280.

**How it showed.** After a change of `local_control`, both nodes restarted and exited with 2.

**Cause.** Only the start compared a table with its record.

**Fix.** The workstation and each device node make the start's comparison before a file is stored. A node also refuses a file with which a loop would lose its record.

**Test.** `an_edit_that_contradicts_the_record_is_refused`, and `examples/sunspec/test_records.py`.

**Cost.** Such an edit is now commissioned first and applied afterwards.
