# A wrong date or a read error let a minor incident delete a trip

Independent tests of the evidence tools and of disk faults each lost a recent trip to a minor incident: one after setting the
date back by a year, the other after a read error on `incident.json`.

**Cause.** The age was the absolute difference of two wall clock readings, and an unreadable file counted as that of a
continuous recording, which is deleted first.

**Fix.** The recorder takes all times from the timeline. A segment from the future counts as new, and so does every segment
until the replicas have confirmed the node's time. A segment whose file cannot be read counts towards the budget and is kept. A
node follows its first shard, and converts a notice to the time of the first shard that it shares with the peer.

**Test.** `a_trip_of_unknown_age_or_kind_is_not_replaced_by_a_minor_incident`.

**Cost.** `incident.json` has version 3, whose times are on the timeline; versions 1 and 2 are read as before. A segment with a
corrupt file stays until the operator removes it.
