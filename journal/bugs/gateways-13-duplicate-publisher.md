# Two GOOSE publishers with one identity alternated as valid

- **Found by:** an independent test of cd37a280.
- **Symptom:** the site discharged against a limit of 0 A.
- **Cause:** each change of the sender looked like a restart or a step of the clock.
- **Fix:** a return to the former sequence within its lifetime is a conflict, and so is a second step back of `t`. The seeded test showed that reordering must not excuse a message during a conflict.
- **Tests:** `two_publishers_with_one_identity_give_no_value_until_one_has_expired`.
- **Cost:** the second device's values are valid until the first one's next message, since they look like a restart with a clock.
