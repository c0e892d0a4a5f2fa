# A node that had missed an `apply` blocked the replacement of the operator's key

- **Found by:** An independent test of cd37a280.
- **How it showed:** It refused the reload, and `apply` refused its former key.
- **Cause:** A later file was verified only under its own key, which signs it in the next step.
- **Fix:** The key of the stored file is accepted too.
- **Test:** `nodes_that_have_missed_an_apply_take_a_new_operator_key`.
- **Cost:** None.
