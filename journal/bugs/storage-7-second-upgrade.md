# A second upgrade advised deleting the only current state

- **Found by:** An independent test of cd37a280.
- **How it showed:** After going back to 0.4.0 with `cp -a`, all replicas called their newest `checkpoints` an old copy.
- **Cause:** `saved_generation` and `applied.toml` outlast that way back, and the message knew only one explanation.
- **Fix:** No file shows which explanation holds, so the refusal names both, each with a remedy that keeps the state. No message advises
  deleting `checkpoints`, and the way back now starts from empty directories.
- **Test:** `an_upgrade_after_going_back_names_a_remedy_that_keeps_the_state`.
- **Cost:** None.
