# After a change with a restart, a rejoin from an empty disk took 70 periods

- **Found by:** An independent test of cd37a280.
- **How it showed:** The replica started with its former file, and restarted for that of its peers.
- **Cause:** Each orderly stop waited 32 periods for the certificates of its votes.
- **Fix:** A replica that has joined no loop does not wait.
- **Test:** `a_replica_that_has_joined_no_loop_stops_without_waiting`.
- **Cost:** None.
