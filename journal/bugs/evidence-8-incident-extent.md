# `check` said that every deadline was met about an outage

An independent test of the evidence tools got the clean verdict, or no part at all, for a recording of an outage, for a trip
beside a crashed actuator node, and for a truncated or corrupt segment.

**Cause.** `merge` made parts only of the actuator nodes' incidents, started them at the first application, ended them at the
last readable record, and only logged damage.

**Fix.** Any node's incident above minor makes or extends a part. A part of running nodes starts with its first block; only a
cold start still begins at its first application, if it has one. If the actuator nodes' records end over 1 s before the others',
or 5 s when all nodes stopped in order, the part goes on and its periods are `unrecorded`. Without that second tolerance, every
routine stop had unrecorded periods. The manifest lists damaged segments, the verdict names them, and a corrupt one is an error.
`--time` also finds a period by the replicas' decisions.

**Test.** `a_request_during_an_outage_shows_its_misses`, `an_incident_without_the_actuator_node_is_listed_as_unrecorded` and
`a_truncated_segment_is_incomplete_and_a_corrupt_one_is_an_error`.

**Cost.** A cold start without any application is merged twice. `check` now exits with 2 for a corrupt segment.
