# Concurrent `key revoke` commands lost revocations

- **Found by:** an independent test of cd37a280.
- **Symptom:** of parallel `key revoke` commands that all exited with 0, one key remained in the file in 56 of 60 rounds. In 2 the file was invalid.
- **Cause:** each command edited the text that it had read at its start, without a lock, and all wrote through one temporary file.
- **Fix:** `LockedFile` locks `.NAME.lock` and writes through a temporary file with a random name. `key add` and `key revoke` read the file
  again under the lock. `apply`, `replace` and `init` compare it under the lock with the text that they started from, and refuse otherwise.
- **Tests:** `concurrent_revocations_all_remain_in_the_file`, `concurrent_edits_all_remain_and_touch_no_other_file`.
- **Cost:** a command waits up to 30 s for another one's write. A text editor takes no lock, so its save can still replace an edit.
