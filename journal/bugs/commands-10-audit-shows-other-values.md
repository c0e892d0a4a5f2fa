# A key's holder made `audit` show other values than those in force

- **Found by:** an independent test of cd37a280.
- **Symptom:** a command that could not take effect preceded the real one with the same id. Only the first was logged, with the result of the second.
- **Cause:** repeated requests were recognized, and results looked up and merged, by the id that the sender chooses.
- **Fix:** all three use the digest of the frame that the receipt has. The merge shows every result that a loop has accepted, and an attempt without
  effect only if none has got further.
- **Tests:** `commands_that_share_an_id_hide_none_that_a_loop_has_accepted`, `attempts_that_share_an_id_each_get_their_own_result`.
- **Cost:** a record has the further field `receipt_id`.
