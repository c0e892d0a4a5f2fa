# `apply` exited with 2 after its change if its output was closed

- **Found by:** An independent test of cd37a280.
- **How it showed:** `apply | head -3` reported that nothing had changed.
- **Cause:** A failed write ended the command with the status of a refusal.
- **Fix:** The output ignores failed writes, and any error after the change gives status 1.
- **Test:** `apply_finishes_its_change_if_its_output_is_closed`.
- **Cost:** None.
