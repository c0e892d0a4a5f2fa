# A request that filled the budget kept the next trip from being saved

Found by an independent test of the evidence tools. A trip within 5 s of a `save-recording` that had used up
`recording_budget_mib` waited in memory, where a crash loses it, although a trip replaces requests.

**Cause.** Every segment of an incident carried the end time of the whole incident. A segment that overlaps the new incident
is never replaced, so all segments of the request counted as part of the trip.

**Fix.** A segment ends where the next one starts. Only the last one claims the seconds that are still to come.

**Test.** `a_trip_replaces_the_earlier_seconds_of_a_request_that_it_overlaps`. Its first version passed without the fix: a
request that exceeds the budget leaves up to a segment free, which held the trip. It now asserts that the request left no room.

**Cost.** None.

The same test saw stored incidents stay above a lowered budget. That is kept, and the manual says so: a mistyped budget
must not delete a trip, and the next incident is held to the new budget.
