# The IEC 104 gateway ignored a replaced host

- **Found by:** an independent test of cd37a280.
- **Symptom:** trips were confirmed negatively, and lost after one more crash.
- **Cause:** it took a file only for a new generation, and `replace` keeps the generation.
- **Fix:** within a generation it takes what a node's reload takes, by the same function.
- **Tests:** `a_replaced_host_is_followed_but_no_edit_that_awaits_apply`.
- **Cost:** none.
