# After a dry run, one replica made `backup` fail

- **Found by:** an independent test of cd37a280.
- **Symptom:** a replica reported the file of an `apply --dry-run` as its own, and `backup` and the next `apply` took that for another `apply`.
- **Cause:** the check sent the signed table, and a signed table is proof of an `apply`.
- **Fix:** the check sends the table without signatures. The order around it is still signed.
- **Tests:** `a_dry_run_gives_no_replica_a_signed_table`.
- **Cost:** none.
