# `--safe-to-stop` always approved a replacement on its own host

- **Found by:** an independent test of cd37a280.
- **Symptom:** beside a dead replica, the approved stop put all loops on the safe setpoints.
- **Cause:** the host's file lists that replica without a shard.
- **Fix:** a later generation that the replicas run takes the place of the file. A node that runs, or may run, a shard which the file lacks is never safe.
- **Test:** `the_file_of_a_replacements_host_approves_its_stop_only_beside_three_members`, `a_node_that_may_run_a_shard_which_the_file_lacks_is_not_safe_to_stop`.
- **Cost:** one more round trip.
