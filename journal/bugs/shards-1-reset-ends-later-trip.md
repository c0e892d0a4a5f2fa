# A slow `reset` ended a trip that was issued after it

- **Found by:** an independent test of cd37a280.
- **Symptom:** the confirmed trip was gone.
- **Cause:** an intervening trip was detected only from the first read on.
- **Fix:** a `reset` is refused if the tripped loop has changed between the start of the client and its first read, or has a later issue. The first version took the time only after comparing the configuration, and still failed.
- **Test:** `a_reset_whose_first_requests_are_slow_ends_no_later_trip`, `a_delayed_request_is_refused_only_after_a_later_one_that_replaces_it`.
- **Cost:** a `reset` beside another request for a tripped loop may have to be repeated.
