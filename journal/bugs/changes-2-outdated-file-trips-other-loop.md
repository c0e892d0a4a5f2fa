# An outdated file made `trip` stop another loop

- **Found by:** an independent test of cd37a280.
- **Symptom:** after a name was reused, `trip --loop site0/a` stopped the loop that had had it.
- **Cause:** the client resolved names in its own file, and a renamed loop keeps its binding.
- **Fix:** every command first compares a hash of its file's loops, names, replicas and period with 2 replicas of each shard, and downloads their file if it differs. If no shard answers that and the command still succeeds against a later generation, the exit status is 1.
- **Test:** `with_an_outdated_file_a_trip_goes_to_the_loop_that_has_the_name_now`.
- **Cost:** one more request per command, and up to 250 ms if another shard does not answer.
