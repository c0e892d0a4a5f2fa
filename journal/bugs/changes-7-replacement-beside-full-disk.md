# A replacement started beside a full disk

- **Found by:** An independent test of cd37a280.
- **How it showed:** Only 2 of the 3 remaining members could save, so no trip was confirmed.
- **Cause:** `apply` did not read the members' disk alarms.
- **Fix:** A member that cannot save its checkpoints counts as faulty.
- **Test:** `no_replacement_starts_beside_a_member_that_cannot_save`.
- **Cost:** None.
