# A schedule's rows kept a loop from learning the time

- **Found by:** an independent test of cd37a280.
- **Symptom:** 1 of 10 loops had no command after 20 s.
- **Cause:** a time offer yields to any frame, and the rows recurred in its phase.
- **Fix:** a loop offers no rows in the period of its time offer, unless it has the time and needs them at once.
- **Test:** `a_loop_without_the_time_leaves_the_period_of_its_time_offer_free`.
- **Cost:** a row can come one period late while the time is unknown.
