# A former spare with an empty disk needed the first shard's replicas

- **Found by:** An independent test of cd37a280.
- **How it showed:** It did not rejoin while those were down, although its own peers ran.
- **Cause:** The catch-up asked the members of one shard.
- **Fix:** It asks each set of members of the node's shards, and a spare those of all shards.
- **Test:** `a_spare_with_an_empty_disk_takes_the_file_from_any_shard`.
- **Cost:** None.
