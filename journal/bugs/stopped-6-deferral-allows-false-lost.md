# After a deferral, `--lost` took correct replicas that answered

- **Found by:** An independent test of 9714d959.
- **How it showed:** 3 members of a shard were declared lost, kept voting, and got no later generation. A revoked key still worked.
- **Cause:** Each leaving replica that did not run the stored generation counted as refusing to leave, and nothing limited their number.
- **Fix:** An answering replica can be declared lost only if all other members of its shards run that generation and are not declared lost.
- **Test:** `a_deferral_does_not_let_answering_replicas_be_declared_lost`.
- **Cost:** Beside a second fault in its shard, a liar must be stopped.
