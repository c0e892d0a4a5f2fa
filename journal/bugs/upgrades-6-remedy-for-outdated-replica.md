# The remedy for a replica that had missed a change stopped all other nodes

- **Found by:** An independent test of cd37a280.
- **How it showed:** It advised starting all nodes with the former settings.
- **Cause:** The refusal took every moved id for an edit that no replica had run.
- **Fix:** It first names the remedy for a replica whose peers run the file. The replica still does not discard its state by itself.
- **Test:** `an_upgrade_with_an_edited_configuration_is_refused_and_changes_no_file`.
- **Cost:** None.
