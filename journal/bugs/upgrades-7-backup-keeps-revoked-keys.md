# `backup` saved revoked keys

- **Found by:** An independent test of cd37a280.
- **How it showed:** A backup from an outdated workstation made a replaced key valid again at the restore.
- **Cause:** `backup` lacked the checks of keys that `apply` has.
- **Fix:** It makes the same checks.
- **Test:** `neither_apply_nor_backup_brings_back_a_key_that_a_reload_has_revoked`.
- **Cost:** None.
