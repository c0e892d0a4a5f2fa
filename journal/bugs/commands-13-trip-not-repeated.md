# A trip was not repeated

- **Found by:** an independent test of cd37a280.
- **Symptom:** `trip --retry-until` gave up on a site or shard that returned late (commands-13), and restarted replicas did not get a waiting trip for 10 s (commands-14).
- **Cause:** a site was retried only if all its loops were unreachable, and a replica got each submission once.
- **Fix:** each loop is retried by itself, a trip until it is saved. A replica whose state lacks a trip gets it again every 250 ms.
- **Test:** `only_a_trip_is_repeated_after_it_was_sent_and_only_on_the_loops_that_have_not_saved_it`, `a_trip_is_sent_again_to_a_replica_whose_state_lacks_it`.
- **Cost:** a retried trip can follow a reset of its own unconfirmed attempt.
