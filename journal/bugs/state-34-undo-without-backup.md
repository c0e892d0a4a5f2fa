# A replica without a backup defeated an undo

An independent test of stored state found it. Its disk was empty at a change with `"nothing"`, and its later state won
over the three restored ones. The backup from before an import on an empty disk was refused.

**Cause.** A missing file got a backup only beside an import, and that backup had the layout from after the change.

**Fix.** It also gets one if the configuration has a line that discards state, and such a backup counts as an empty file
of any layout. The manual says to delete the file of a host that was replaced after the change.

**Test.** `a_replica_with_an_empty_disk_can_undo_a_change_that_discards_state`,
`the_backup_of_an_empty_disk_undoes_an_import`.

**Cost.** One more small file.
