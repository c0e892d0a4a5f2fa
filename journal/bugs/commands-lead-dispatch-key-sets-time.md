# A key that may only dispatch could give a loop any time

- **Found by:** an independent reading of cd37a280.
- **Symptom:** a replica accepted a timed command whose time was an hour off, for a loop that would adopt it.
- **Cause:** only the client compared its clock with the replicas'.
- **Fix:** for a key without `set-time`, a replica refuses such a command if it differs from its own clock by over 4 s.
- **Test:** `a_key_that_may_only_dispatch_cannot_give_a_loop_another_time`.
- **Cost:** none.
