# `apply` revived a key that a reload under 0.5.0 had revoked

- **Found by:** An independent test of the fixes for 0.6.0 (edits-7); this part remained after its first fix.
- **How it showed:** An unrelated edit from a file that still had the key made it valid again.
- **Cause:** That release listed no keys in a plan and wrote no `revoked_keys`, so the key looked new.
- **Fix:** Its audit log has each reload. If the plan lists no keys and the file has a key that the replicas lack, `apply` refuses it if 2 replicas have logged its removal or change since the last generation.
- **Test:** `the_first_apply_takes_a_new_key_but_none_that_a_reload_has_revoked`, without the files `revoked_keys`.
- **Cost:** That one `apply` reads the whole log. A new key under the revoked name needs `--supersede`. A revocation that the log no longer has is not seen, nor is any while the nodes are stopped.
