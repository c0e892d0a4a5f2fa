# `--rename` was dropped after a deferred removal

- **Found by:** An independent test of the fixes for 0.6.0.
- **How it showed:** `apply --rename` of the same file exited with 0, activated the removal, and so lost a trip.
- **Cause:** A rename counted as done if the file was unchanged and some loop had the new name.
- **Fix:** A rename that the deferred generation lacks is an edit, which is planned from the running one. After the removal has run, it is refused.
- **Test:** `a_rename_replaces_a_deferred_removal_and_is_refused_after_an_activated_one`.
- **Cost:** None.
