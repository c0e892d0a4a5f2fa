# `audit` with an earlier file omitted later loops

- **Found by:** an independent test of f7171915.
- **Symptom:** a trip of an added loop was missing, with exit status 0.
- **Cause:** the entries were clipped to the file's loops.
- **Fix:** a later generation that the replicas run takes the place of the file.
- **Test:** `a_hosts_earlier_file_hides_neither_a_deferred_change_nor_the_commands_of_an_added_loop`.
- **Cost:** one more round trip.
