# A large running file blocked trips during a deferred change

- **Found by:** An independent test of cd37a280.
- **How it showed:** After a `restore` of 160 states of 16 kB and an `apply --defer`, the replicas refused the signature of a trip.
- **Cause:** One response carried the whole running file, and exceeded the limit of 4 MiB. The client then signed for the deferred
  generation.
- **Fix:** The response carries a file of at most 1 MiB. The client downloads a larger one in chunks.
- **Test:** `a_trip_reaches_replicas_whose_running_file_exceeds_one_response`.
- **Cost:** None.
