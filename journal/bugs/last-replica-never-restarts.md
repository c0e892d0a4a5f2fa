# The last replica of a change was never restarted

- **Found by:** The seeded test in `tests/deployment/edited_keys.rs`, as a regression of the fix of management-3.
- **How it showed:** After an interrupted change of one replica's `worker_count`, each `apply --allow-restart` exited with 1.
- **Cause:** Once 2 replicas ran the file, the remaining restart counted as one replica's objection to a change of keys, and was overruled.
- **Fix:** A restart is not overruled if the operator has allowed restarts.
- **Test:** The tests in `tests/deployment/edited_keys.rs`.
- **Cost:** None.
