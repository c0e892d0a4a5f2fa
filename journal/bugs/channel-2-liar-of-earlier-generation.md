# A liar that claimed an earlier generation stalled `apply`

- **Found by:** an independent test of f7171915.
- **Symptom:** a revoked key stayed valid while it sent its file slowly, or the file took 4.5 GiB.
- **Cause:** it was read alone, so no peer bounded its time or its size.
- **Fix:** a running file needs 2 holders, so one claim is ignored. With more, all running replicas are read, which bounds the liars of different shards too.
- **Test:** `one_claim_of_an_earlier_generation_starts_no_download`, `a_liar_of_an_earlier_generation_with_an_endless_running_file_keeps_no_key_valid`.
- **Cost:** one more download from each replica while a change is deferred.
