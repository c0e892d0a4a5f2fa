# With one network down, a busy replica delayed trips by 2 s

- **Found by:** an independent test of cd37a280.
- **Symptom:** concurrent commands and trips were late although the second network worked.
- **Cause:** after a busy answer on the working network, the client waited for the timeout of the silent one.
- **Fix:** it repeats the same request on the busy network every 10 ms meanwhile.
- **Tests:** `a_busy_node_is_asked_again_while_the_other_network_is_silent`.
- **Cost:** none.
