# A refused read blocked a trip

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The equipment answered reads of the data of model 802 with exception 2, but accepted writes. A confirmed trip left the battery connected, at 0 kW and with an alarm.

**Cause.** Exception 2 counted as a move of the model, so its address was forgotten before each write.

**Fix.** The address is kept if the header there still has the model's id and length.

**Test.** `a_trip_is_written_to_a_model_whose_data_is_refused`.

**Cost.** One more request per refused read, instead of a scan every 500 ms.
