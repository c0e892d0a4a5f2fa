# `telemetry --removed-loop` asked the wrong shard

- **Found by:** An independent test of 9714d959.
- **How it showed:** After the site of the copying shard was removed too, the export had no rows and exited with 0.
- **Cause:** It asked the present first shard, and an earlier one had copied the samples.
- **Fix:** If a loop's former members have left, it asks all replicas. An export for which 2 asked replicas do not answer exits with 1.
- **Test:** `the_telemetry_of_a_removed_site_outlasts_the_shard_that_has_copied_it`.
- **Cost:** Any 2 replicas can confirm such a sample, as they can an audit entry of a removed loop.
