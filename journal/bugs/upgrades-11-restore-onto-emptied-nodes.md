# A restore onto emptied nodes dropped the loops that were added since their file

- **Found by:** An independent test of cd37a280.
- **How it showed:** The exit status was 0, and the plan did not mention them.
- **Cause:** `restore` preferred the nodes' generation even if the backup's was later.
- **Fix:** It plans from the backup unless the file or a node has at least that generation.
- **Test:** `a_restore_onto_emptied_nodes_that_run_an_older_file_keeps_the_loops_of_the_backup`.
- **Cost:** None.
