# `status` was Healthy while a shard had 3 members

- **Found by:** an independent test of cd37a280.
- **Symptom:** after an interrupted replacement, it exited with 0.
- **Cause:** the incoming member counted as a spare.
- **Fix:** an incoming member that has not joined has a warning.
- **Test:** `a_shard_whose_incoming_member_has_not_joined_is_not_healthy`.
- **Cost:** none.
