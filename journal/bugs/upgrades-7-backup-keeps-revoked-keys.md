# `backup` saved revoked keys, and edits that never ran

- **Found by:** An independent test of cd37a280.
- **How it showed:** A restore with its file made a replaced key valid again, and turned a limit of 400 into 9000.
- **Cause:** `backup` copied the workstation's text, and compared only its plan.
- **Fix:** It saves the text that 2 replicas run, and refuses a file with a replaced node's key as `apply` does.
- **Test:** `neither_apply_nor_backup_brings_back_a_key_that_a_reload_has_revoked`.
- **Cost:** None.
