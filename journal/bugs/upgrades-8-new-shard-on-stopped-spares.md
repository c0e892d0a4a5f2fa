# An added loop got stopped spares as its members

- **Found by:** An independent test of cd37a280.
- **How it showed:** `apply` exited with 0, and the loop never started.
- **Cause:** A new shard took the replicas with the fewest shards, running or not.
- **Fix:** Replicas that do not answer are the last choice.
- **Test:** `an_added_loop_starts_beside_two_stopped_spares`.
- **Cost:** None.
