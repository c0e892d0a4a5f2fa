# `backup` failed on an empty mount point

- **Found by:** An independent test of cd37a280.
- **How it showed:** The final rename failed.
- **Cause:** The backup was staged beside its directory, and renamed over it.
- **Fix:** An existing directory gets the files from a subdirectory, with `states.json` last.
- **Test:** `a_backup_in_an_existing_directory_has_a_library_at_its_relative_path`.
- **Cost:** None.
