# A new key under a revoked key's name was refused

- **Found by:** An independent test of 9714d959.
- **How it showed:** In generation 0, a key was revoked by a reload and added again with a new secret. `apply` needed `--supersede`.
- **Cause:** The audit log had only the name of a removed key.
- **Fix:** The entry of a start or a reload names the former key, and `apply` compares that.
- **Test:** `the_first_apply_takes_a_new_key_but_none_that_a_reload_has_revoked`.
- **Cost:** An entry of 0.5.0 has only the name, so such a renewal still needs `--supersede` or another name.
