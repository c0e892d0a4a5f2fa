# `cancelled` and `pending` did not survive a power loss

- **Found by:** an independent test of cd37a280.
- **Symptom:** a cancelled command took effect (record-2), and a pending one was lost (record-3, commands-23).
- **Cause:** both were reported from 2 certified states.
- **Fix:** every effect needs 3 saved copies, and is otherwise `unsaved` or `unconfirmed`.
- **Test:** `no_outcome_but_unsaved_and_unconfirmed_is_reported_before_three_replicas_have_saved_it`.
- **Cost:** with 2 failed disks these outcomes are `unconfirmed`.
