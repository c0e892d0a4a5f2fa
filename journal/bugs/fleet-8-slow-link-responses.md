# Large responses always timed out on a slow link

- **Found by:** an independent test of cd37a280.
- **Symptom:** at 1 Mbit/s a schedule could not be continued, and at 4 Mbit/s `telemetry` exported nothing.
- **Cause:** a timeout grew with the request's size, but not with the response's, so that a faulty replica could not prolong it.
- **Fix:** `read_from_nodes` extends the deadline with the bytes that arrive, until the other replicas have finished. See [the
  design](../management-reader.md).
- **Tests:** `a_response_that_keeps_arriving_may_take_longer_than_the_timeout`.
- **Cost:** a faulty replica can double the time of a large transfer.
