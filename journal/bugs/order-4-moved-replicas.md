# A trip stayed unsaved with the former addresses of two replicas

- **Found by:** An independent test of the fixes for 0.6.0.
- **How it showed:** With an outdated file the trip took effect, but exited with 1.
- **Cause:** The compared hash omits addresses, and a download kept those of the file.
- **Fix:** The comparison has the generation. If the file is older, a replica that answers only at its running address gets that one. A file of the
  running generation keeps its addresses, which may be those of a tunnel; with two wrong ones, the outcome is still `unsaved`.
- **Test:** `a_trip_is_confirmed_with_an_outdated_file_that_has_former_addresses_of_two_replicas`.
- **Cost:** Each command with an outdated file downloads the running one, and waits up to 250 ms if a differing address is silent.
