# One liar blocked `set-time` and falsified `schedule show`

- **Found by:** an independent test of cd37a280.
- **Symptom:** the client refused valid requests because of a false lower bound on the loop's time.
- **Cause:** `find_shared_view` compared states without that bound, and could return the liar's view.
- **Fix:** the view must have a bound that lies between those of two others.
- **Tests:** `one_replica_chooses_no_time_outside_those_of_the_others`.
- **Cost:** beside a liar, the client may wait for the fourth answer.
