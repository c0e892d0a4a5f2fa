# After a deferred removal of a site, its nodes never stopped

- **Found by:** An independent test of cd37a280.
- **How it showed:** The second `apply` exited with 0, and the actuator node kept writing.
- **Cause:** `apply` looked for removed nodes only in the replicas' stored file.
- **Fix:** It looks in the running file too.
- **Test:** `the_nodes_of_a_site_stop_when_its_deferred_removal_is_activated`.
- **Cost:** None.
