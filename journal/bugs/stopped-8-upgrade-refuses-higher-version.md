# The upgrade's `apply` refused a rebuilt library with a higher version

- **Found by:** An independent test of 9714d959.
- **How it showed:** `apply --keep everything --from FORMER_FILE` asked for a data directory.
- **Cause:** The exemption for an upgrade needed the same version.
- **Fix:** With `--keep everything` it holds for any version, under the [rule for ranges](stopped-2-generation-0-counts-as-upgrade.md).
- **Test:** `the_step_of_an_upgrade_needs_no_state_unless_a_range_narrows_and_names_the_unchecked_values`.
- **Cost:** A plan that df59ef49 has signed is not exempt, since it equals one of this release, whose loops may await an edit. The upgrade's step names the copy for that case.
