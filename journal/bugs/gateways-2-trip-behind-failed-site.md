# Trips for a failed site made the gateway drop a healthy site's trip

- **Found by:** an independent test of cd37a280.
- **Symptom:** the third trip was never sent, and a healthy site's setpoints took 7 s.
- **Cause:** the whole gateway had 2 batches of each kind, and dropped a trip that had waited 10 s.
- **Fix:** a batch has one shard, and only setpoints and renewals have a limit, per shard. Loops that have timed out are batched apart. No trip is dropped.
- **Tests:** `jobs_without_an_answer_delay_no_trip_and_no_other_shard`, `a_trip_behind_its_loops_running_trip_is_not_dropped`.
- **Cost:** one signature and 5 threads per shard with work, not per gateway. The first timeout of a loop still delays the confirmations of its batch.
