# Reports from two epochs confirmed a command that a third could lose

TLC found it in `Lineage.tla`, once the model let a client count any two correct disks. It was not reproduced on real nodes. By the code, cd37a280 has it too.

One replica saves a command in epoch 1. Epoch 2 starts without that replica and the command, and epoch 3 from epoch 1 again. A second replica saves the command there, and a liar completes the client's 3 reports.
After a power loss, the first replica's disk is still that of epoch 1, so it signs the state of epoch 2. That takes a liar and three restarts of the loop, two of them while the client waits.

**Cause.** The client counted the reports of a saved effect whatever their epochs.

**Fix.** The 3 reports must be of one epoch, as they already had to be of one generation of the members. A report counts only if the saved state is of the replica's certified epoch and past its `RESET`, whose state still names the epoch before.

That condition [failed beside frequent epochs](lineage-2-trip-unsaved-between-epochs.md), and is replaced.

**Test.** `the_three_reports_of_a_success_are_of_one_epoch`, and a seeded bug in `scripts/check-model`.

**Cost.** If a new epoch starts while a client waits, the confirmation takes until the replicas have saved its first checkpoint, which they do at once.
