# A trip was never reported as saved if epochs were shorter than a write

An independent test of 9714d959 found it. If every step crashes, a new epoch starts about every 100 periods. With an fsync of 300 ms at 10 ms periods, each `trip` took effect, but exited with 1 and "not saved".

**Cause.** [The rule of one epoch](saved-reports-of-two-epochs.md) inferred the disk's epoch from the saved state, and so counted a report only while the disk had caught up with the certified epoch.

**Fix.** A replica reports the epoch of the certificate on its disk, and the first 3 in which its process has had that version of the commands. Three reports must share an epoch.
Two correct replicas have then held the command from that epoch until their writes, and one of them signs each later epoch. That is an argument: `Lineage.tla` has only the disks.

The disk's epoch alone would not do, because slow disks skip different epochs. A first draft let ranges of epochs overlap, but a replica that has missed the common epoch can still sign a state without the command.

**Test.** `disks_that_lag_by_epochs_confirm_a_command_that_their_replicas_have_held_in_one`, `the_saved_epochs_are_those_of_this_process_up_to_that_of_the_disk`.

**Cost.** One more field in the response to `read_commands`. If later commands change the version during each write, a report has a single epoch, and three disks must again meet in one.
