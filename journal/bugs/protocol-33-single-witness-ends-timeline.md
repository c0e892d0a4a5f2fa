# A single false witness could stop a shard for good

A review of the fix of [state-21](state-21-unknown-outage.md) found it, and a test of the timeline in virtual time showed it. It was not run on real processes.

**Cause.** Replicas that boot with clocks behind take the length of the outage from their actuator nodes or, with one replica down, from a single peer. Either
could name a time just below 2113, from which no node accepts an answer. Seconds later no vote counted any more. The timeline never goes back, so no restart would have helped.

**Fix.** Such a witness moves a replica no further than 2079, or by a year if that is later. The timeline then has decades left.

**Tests.** `timeline::a_single_witness_does_not_move_the_timeline_to_the_end_of_the_time_range`, with one mutation for each kind of witness, and
`a_single_witness_can_report_an_outage_on_a_timeline_past_the_latest_start_time`.

**Cost.** From 2078 on, a single witness can report no outage of over a year. It can still move the timeline by less, which ends timed commands.
