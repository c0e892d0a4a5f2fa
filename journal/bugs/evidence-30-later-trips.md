# `check` named only the first of trips that were seconds apart

An independent test of the operator's tools tripped three loops of one site 6 s apart. The output named one.

**Cause.** The seconds of a later trip continued the open segment, which keeps the cause of its first second.

**Fix.** A trip with another cause starts a segment. Of the trips that one node sees within one second, only one is named;
`replay` shows the others.

**Test.** `each_of_overlapping_trips_has_a_segment_with_its_cause`.

**Cost.** One more copy of the configuration per trip, at most one per second.
