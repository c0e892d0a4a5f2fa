# Four outputs for a fleet were misleading

- **Found by:** an independent test of cd37a280.
- **Symptom:** a cause read "refused refused" and lost its remedy, a failed conversion read "rolled back", the note of `status` named one of several tripped loops, and `telemetry` exited with 2 without replicas.
- **Cause:** each kept only a part of what it knew.
- **Fix:** a long cell keeps its end, a site that switched nothing keeps its cause, the note counts the loops, and the exit status is 1.
- **Test:** `a_row_names_its_outcome_once_and_keeps_the_remedy_of_a_long_cause`, `a_site_whose_conversion_fails_is_reported_with_that_cause`. The count in the note has none.
- **Cost:** none.
