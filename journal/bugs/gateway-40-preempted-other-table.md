# A trip of an unreachable battery stopped the writes to the inverter

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The table with the switch was unreachable during a trip. Another table, whose responses took longer than `interval_ms`, lost one of
them and got no write again, so the trip's limit of 30% was lost.

**Cause.** The pending opening preempted each retry after one interval, although no switch could be written.

**Fix.** A read is preempted only if its own table has a switch, or a connected one has.

**Test.** `a_pending_trip_of_an_unreachable_table_does_not_preempt_another`.

**Cost.** None known. A longer wait for retries was rejected: it delays every trip, and still starves a model that is slower than the others.
