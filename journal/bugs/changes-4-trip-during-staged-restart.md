# A site refused `trip` while another had taken a deferred change

- **Found by:** an independent test of cd37a280.
- **Symptom:** one of two sites kept 900 kW, with any file.
- **Cause:** one shard's answer selected the generation for all loops.
- **Fix:** each loop gets the configuration that its shard runs, and one command can use several.
- **Test:** `a_trip_reaches_both_sites_while_only_one_runs_a_deferred_period`.
- **Cost:** `set` and `schedule load` take one generation at a time.
