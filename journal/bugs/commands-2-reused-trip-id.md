# A dispatch key suppressed a trip by reusing its id

- **Found by:** an independent test of cd37a280.
- **Symptom:** `trip` reported `in_effect`, and the loop kept the other key's power.
- **Cause:** a receipt had only the id, which the sender chooses.
- **Fix:** an operator's command is named by a digest of its frame. See [request-order](../request-order.md).
- **Test:** `a_command_with_the_id_of_a_trip_neither_suppresses_nor_confirms_it`.
- **Cost:** one SHA-256 per command and check. Replicas refuse earlier clients.
