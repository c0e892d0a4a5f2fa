# An audit entry was lost after one lost disk and a replacement

- **Found by:** the load check, and then an independent test of cd37a280.
- **Symptom:** a trip whose client had reached 2 replicas was in force, but `audit` lacked it once one of those had lost its disk and the other had
  left.
- **Cause:** a replica logged only the requests that reached it, and no replica may copy what only one peer reports.
- **Fix:** each replica also logs the operators' frames that its steps execute. A worker copies such a frame into a preallocated buffer of its shard.
- **Tests:** `a_command_that_reaches_two_replicas_is_in_the_logs_of_the_others`.
- **Cost:** one comparison for each executed step, and two frames of memory for each loop.
