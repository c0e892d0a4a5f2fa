# A state from before a restore kept the restored loops from starting

- **Found by:** An independent test of cd37a280.
- **How it showed:** One replica with a read-only disk stayed in the former generation, and claimed its states. A faulty one could do the
  same.
- **Cause:** A claim counted whatever its restore id.
- **Fix:** The request has the restore id. A replica whose own file is from before the restore asks for no claim at all.
- **Test:** `restored_replicas_start_beside_one_that_has_missed_the_restore` and `a_false_claim_of_a_state_stops_no_restored_loop`.
- **Cost:** None.
