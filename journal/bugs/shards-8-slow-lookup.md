# One replica's slow name lookup made all of the IEC 104 measurements outdated

- **Found by:** an independent test of cd37a280.
- **Symptom:** a point was missing or NT for 16 of 25 s, although 3 replicas agreed.
- **Cause:** the reader waited 6 s for the lookup, and a sample is valid for 4 s.
- **Fix:** it stops waiting once no replica has answered for 1.5 s. An alarm's lifetime now covers two such lookups.
- **Tests:** `a_call_that_hangs_does_not_hold_back_the_results`.
- **Cost:** such a lookup still delays the alarms by up to 6 s.
