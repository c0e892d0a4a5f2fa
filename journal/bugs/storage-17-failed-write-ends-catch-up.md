# One failed write ended the catch-up for good

- **Found by:** An independent test of cd37a280.
- **How it showed:** With a disk that was full for 3 s, the replica stayed in generation 0.
- **Cause:** The catch-up stored the file first, and made one attempt.
- **Fix:** It repeats its attempts, and runs a generation that needs no restart before it stores it.
- **Test:** `a_replica_with_an_empty_disk_that_is_full_or_hangs_takes_the_generation_of_its_peers`.
- **Cost:** A generation that needs a restart still waits for the disk.
