# `audit --from 08:00 --to 18:00` at noon was empty

- **Found by:** an independent test of cd37a280.
- **Symptom:** it exited with 0 and listed nothing.
- **Cause:** `--to` meant the last such time before now, which was yesterday.
- **Fix:** it means the first such time from `--from` on, and a reversed range is refused.
- **Tests:** `a_time_of_day_in_to_follows_the_one_in_from`.
- **Cost:** none.
