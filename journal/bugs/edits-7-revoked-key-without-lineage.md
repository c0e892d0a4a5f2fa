# `apply` revived a revoked key in generation 0, and in one that 0.5.0 had signed

- **Found by:** An independent test of the fixes for 0.6.0.
- **How it showed:** An unrelated edit from another workstation made a key valid again that a reload had revoked.
- **Cause:** Those plans list no keys, so a revoked key looked like a new one.
- **Fix:** Each node saves the hashes of the keys that it loses within a generation, and `apply` refuses a key that 2 replicas report.
- **Test:** `the_first_apply_takes_a_new_key_but_none_that_a_reload_has_revoked`.
- **Cost:** The file `revoked_keys`. A revocation under 0.5.0 is not in it, and is [read from the audit log](upgrades-6-revocation-under-earlier-release.md).
