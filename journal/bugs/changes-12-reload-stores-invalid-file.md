# A refused reload stored the invalid file

- **Found by:** An independent test of cd37a280.
- **How it showed:** The node then exited with 2 at its next start, also with its former file.
- **Cause:** The reload wrote `applied.toml` before it validated the text.
- **Fix:** It stores a file only after all checks, and only if it then runs it.
- **Test:** `a_refused_reload_stores_nothing`.
- **Cost:** None.
