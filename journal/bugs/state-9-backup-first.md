# The former state was overwritten without a backup

An independent test of storage under disk faults found it. After a full disk at a start with `carry_over`, the change
could not be undone.

**Cause.** A failed backup was only logged.

**Fix.** The backup is a precondition of the first write, and is repeated until it succeeds.

**Test.** `the_former_file_is_not_overwritten_before_its_backup_is_written`.

**Cost.** Until then the replica has the disk alarm and confirms no command.
