# Loops with default parameters stalled after a restart into a file with others

- **Found by:** The seeded test in `tests/deployment/edited_keys.rs`.
- **How it showed:** After `apply --defer` of a first parameter and a restart, those loops decided nothing, and `apply` could not switch
  them. 0.5.0 does the same.
- **Cause:** The program with all defaults has the default hash and no file, so nothing compiled it once it was not the configured one.
- **Fix:** The artifacts' thread compiles it when a state names it.
- **Test:** `loops_with_default_parameters_run_after_a_restart_into_a_file_that_has_others`.
- **Cost:** None.
