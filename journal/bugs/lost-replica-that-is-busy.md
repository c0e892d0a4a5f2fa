# `--lost` could accept a replica that was only busy

- **Found by:** An independent test of cd37a280.
- **How it showed:** It was a lead from reading the code.
- **Cause:** The probe did not repeat a request whose connection the replica had closed.
- **Fix:** It repeats it, as the other requests of `apply` do.
- **Test:** `a_busy_replica_is_not_taken_for_lost`.
- **Cost:** None.
