# A removed loop whose step crashed blocked every replacement

- **Found by:** An independent test of cd37a280.
- **How it showed:** `apply` waited for a new member that was voting.
- **Cause:** A shard counted as saved only with a certificate of each removed loop too.
- **Fix:** A removed loop counts only while the shard has a predecessor, which its certificate may need.
- **Test:** `a_removed_loop_whose_step_crashes_blocks_no_replacement`.
- **Cost:** None.
