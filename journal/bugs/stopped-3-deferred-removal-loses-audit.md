# The audit entries and the telemetry of a site were lost after a deferred removal

- **Found by:** An independent test of 9714d959.
- **How it showed:** `apply --defer` removed a site, and the next `apply` its replicas. It exited with 0, and the data was gone.
- **Cause:** `apply` took the spares from the stored generation, and the first shard from the running one. That found none, and reported success.
- **Fix:** While 2 members of the first shard have not run the stored generation, a deleted spare stays as `leaving` for one generation. The order to copy names the spares, and a replica refuses it if its running generation has other spares.
- **Test:** `the_data_of_a_removed_site_outlasts_the_later_removal_of_its_replicas`.
- **Cost:** One more generation in that case.
