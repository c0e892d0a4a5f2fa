# `--safe-to-stop` ignored a deferred change

- **Found by:** an independent test of f7171915.
- **Symptom:** with the host's file it approved, and the replica returned with another period.
- **Cause:** only the running generation was examined.
- **Fix:** a stored generation that the file lacks is a hazard.
- **Test:** `a_hosts_earlier_file_hides_neither_a_deferred_change_nor_the_commands_of_an_added_loop`.
- **Cost:** until the change is active, the check needs the newest file.
