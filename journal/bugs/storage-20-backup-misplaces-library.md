# A backup misplaced a library from a subdirectory

- **Found by:** An independent test of cd37a280.
- **How it showed:** The backup's configuration did not load. This is also field-13.
- **Cause:** `backup` kept only the file name.
- **Fix:** It keeps a relative path that stays inside the directory.
- **Test:** `a_backup_in_an_existing_directory_has_a_library_at_its_relative_path`.
- **Cost:** None.
