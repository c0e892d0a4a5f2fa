# `key revoke` and `apply` left the key valid

- **Found by:** An independent test of cd37a280.
- **How it showed:** A key that a reload had added still dispatched 900 kW after both had exited with 0.
- **Cause:** The revocation restored the signed text, so `apply` repeated the generation, which the nodes ignore.
- **Fix:** A repetition needs the replicas' running files to have the same reloadable settings. Conversely, `apply` refuses a signed key
  that 2 replicas have revoked at a reload, for which each plan has hashes of its keys.
- **Test:** `apply_revokes_a_key_that_a_reload_has_added` and `neither_apply_nor_backup_brings_back_a_key_that_a_reload_has_revoked`.
- **Cost:** None.
