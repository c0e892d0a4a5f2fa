# A scheduled trip kept an immediate one out of a full queue

A review of the code found it, and an independent test of dispatch showed it on real nodes.
With 16 pending commands and a trip for a minute later, a trip for now was refused.

**Cause.** There was one reserved entry, for any latching command.

**Fix.** A latching command that activates before all pending latching ones is accepted up to 32 pending commands.

**Test.** `scheduled_trips_do_not_keep_an_earlier_trip_out_of_a_full_queue`.

**Cost.** A worker allocates memory once when a loop's queue exceeds 17 entries.
