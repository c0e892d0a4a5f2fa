# One key's schedules blocked `rollback` on all sites

- **Found by:** an independent test of cd37a280.
- **Symptom:** 24 loads of schedules for 128 loops filled the 1 GiB of `artifacts/`, and every `set`, `deploy` and `rollback` was refused for 24 h.
- **Cause:** all keys and kinds shared one limit.
- **Fix:** beyond the shared limit, each key has a reserve of 16 MiB for schedules and one for programs. Evicting files that no state names was
  rejected: a key can refill the directory between another's upload and its command. Equal shares of the limit would leave 4 MiB to each of 256 keys.
- **Tests:** `a_full_directory_refuses_only_the_uploader_that_has_used_its_reserve`.
- **Cost:** the directory can exceed 1 GiB by 32 MiB for each key and start of the replica. Compiled schedules still stay in memory for 120 s.
