# `schedule load --fleet` read its file once per site

- **Found by:** an independent test of cd37a280.
- **Symptom:** a site got later contents, or a part of a pipe. A file from the past got no warning (field-9).
- **Cause:** each site's job opened the file.
- **Fix:** each file is read before any site is asked, and both forms share their warnings.
- **Test:** `a_retry_loads_the_rows_that_its_file_had_at_the_issue`.
- **Cost:** all files stay in memory.
