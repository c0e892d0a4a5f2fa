# A slow, empty disk delayed a rejoin by 1 s

- **Found by:** An independent test of cd37a280.
- **How it showed:** The rejoin took 68 to 70 periods of 16 ms. This is also core-9.
- **Cause:** The start and the catch-up waited for the write of `applied.toml`.
- **Fix:** A replica does not wait, because it can now take a lost file from its peers.
- **Test:** `a_replica_with_an_empty_disk_that_is_full_or_hangs_takes_the_generation_of_its_peers`.
- **Cost:** None.
