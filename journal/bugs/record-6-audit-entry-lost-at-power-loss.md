# A confirmed trip survived a power loss, but its audit entry did not

- **Found by:** an independent test of cd37a280.
- **Symptom:** with 300 ms for each sync, a power loss just after the confirmation left `audit` empty.
- **Cause:** the first record of a file waited for the syncs of all ancestor directories, and so ended after the checkpoint. Nothing derived an entry
  from the saved state.
- **Fix:** the next file is created ahead, so a record takes one sync and a checkpoint two. After a start, a receipt that neither the own log nor 2
  peers have is logged as `unrecorded command`. Making the confirmation wait for the log was rejected, because a failing log would then leave trips
  unconfirmed.
- **Tests:** `a_saved_command_whose_records_a_power_loss_has_destroyed_gets_an_entry`.
- **Cost:** a start reads the checkpoint file once more. A receipt shows neither the key nor the kind of a command without values.
