# A `set`, a `set-time` or a renewal cancelled a waiting retry

- **Found by:** an independent test of cd37a280.
- **Symptom:** the retry was refused as superseded.
- **Cause:** every receipt counted.
- **Fix:** commands and programs have separate times of issue. `set-time`, a revocation and a gateway's renewal have none.
- **Test:** `a_delayed_request_is_refused_only_after_a_later_one_that_replaces_it`.
- **Cost:** none.
