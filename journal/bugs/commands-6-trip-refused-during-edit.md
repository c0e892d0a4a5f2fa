# `trip` was refused during an edit

- **Found by:** an independent test of cd37a280.
- **Symptom:** no loop tripped after an edit of the loops, the period, the controller, a replica or the operator's key.
- **Cause:** the applied file was used only if the edited one did not load, only from the first shard, and never for a fleet.
- **Fix:** that of [changes-2](changes-2-outdated-file-trips-other-loop.md). An invalid file needs only its cluster id and replicas, and a key that the file lacks is looked up in the running one.
- **Test:** `no_edit_before_the_first_apply_blocks_a_trip`.
- **Cost:** a file that is not TOML is still an error.
