# `audit` did not name a restore

- **Found by:** an independent test of cd37a280.
- **Symptom:** after `restore`, the log had only a new generation, although all loops were tripped and a `set` was undone.
- **Cause:** the summary of a configuration lacked the restore's id. It also named only 20 items of a change.
- **Fix:** the summary has that id, and a change names up to 600 items.
- **Tests:** `a_restore_has_an_entry`.
- **Cost:** none.
