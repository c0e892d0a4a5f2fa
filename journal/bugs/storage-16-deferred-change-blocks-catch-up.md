# A deferred change kept a node with an empty disk in generation 0

- **Found by:** An independent test of cd37a280.
- **How it showed:** After `apply --defer`, a node that had lost its disk never took the generation that the replicas ran.
- **Cause:** The catch-up could download only the newest stored file, and discarded it because it was not the running one.
- **Fix:** `DownloadRequest` selects the running file. The catch-up takes the first answer that 2 members give, so it no longer waits for a
  member that hangs.
- **Test:** `a_node_with_an_empty_disk_takes_the_running_generation_beside_a_deferred_one`.
- **Cost:** None.
