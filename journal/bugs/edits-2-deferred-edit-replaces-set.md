# An earlier, deferred edit replaced a later `set`

An independent test of the fixes of storage-8 and changes-10 found it, and edits-9, in which `rollback --to-file` confirmed the former file's value.
With `restore` it was a regression.

**Cause.** After a deferred edit and a restart, the replicas run a file that the loop has not followed. A command took no notice of that file, so its edit stayed pending.

**Fix.** A command reads the running file. The edits of the parameters that it decides count as followed, and `--to-file` takes that file's values.

**Test.** `a_command_after_a_deferred_edit_is_not_undone_by_that_edit`.

**Cost.** Each `set`, `deploy` and `rollback` downloads the file once per group of replicas, and not only a loop's first one.
