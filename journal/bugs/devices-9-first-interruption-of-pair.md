# One interruption of a pair counted as recurring

- **Found by:** an independent test of cd37a280.
- **Symptom:** `status` exited with 1 for 10 s.
- **Cause:** a pair counts its misses after the resumption that ends them.
- **Fix:** only a resumption before the misses counts.
- **Test:** `misses_that_are_counted_after_their_resumption_recur_only_from_the_second_interruption_on`.
- **Cost:** none.
