# A liar that claimed an earlier generation stalled `apply`

- **Found by:** an independent test of f7171915.
- **Symptom:** a revoked key stayed valid while it sent its file slowly, or the file took 4.5 GiB.
- **Cause:** it was read alone, so no peer bounded its time or its size.
- **Fix:** a running file needs 2 holders, so one replica is not asked, and a single answer is not parsed.
- **Test:** `one_replica_that_claims_an_earlier_generation_is_not_asked_for_its_running_file`.
- **Cost:** none.
