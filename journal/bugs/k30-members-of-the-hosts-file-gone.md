# A node without its disk needed `apply` once 2 members of its host's file were gone

- **Found by:** The project's own review of member replacement.
- **How it showed:** It was a stated limit. Six random runs of the test of changes ended at it.
- **Cause:** A node trusts a file only from 2 members, because no signature covered its keys and addresses, and it knew only one.
- **Fix:** A plan now has a digest of its file's text. One peer's signed, unedited file names the present members, and 2 of those must then
  give the same file. A faulty peer can name the members of any generation since the host's file, as that file itself names former ones.
  With no listed peer left, or a file that a reload has edited, the node still needs `apply`: rewriting the host's file was rejected,
  because the units cannot write it.
- **Test:** `a_replica_with_an_empty_disk_rejoins_while_one_peer_of_its_hosts_file_is_left`.
- **Cost:** None.
