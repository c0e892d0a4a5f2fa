# reboots-4: old disks from within an earlier trip erased the applied trip

**Found by** an independent test of 05f03929.

**Symptom.** After trip 2, the replicas started from a snapshot taken during trip 1, and then from one taken between the trips. The loop gave power without a `reset` of trip 2.

**Cause.** Every tripped quorum replaced the actuator node's history, both at its application and when its votes came after another quorum's.

**Fix.** `add_agreed_trip` keeps the node's history if it extends the quorum's. The tripped setpoints still apply. A new `trip` or a `restore` has a new tag, and replaces the history as before.
The Python actuator follows the same rule. The checker reads the kept history from the recording, so it needs no change.

**Tests.** `a_state_from_within_the_preceding_trip_does_not_erase_the_last_trip` and `late_votes_from_within_the_preceding_trip_do_not_erase_the_last_trip`.
`a_state_without_the_applied_trip_is_refused_until_a_new_trip` gave its new trip the tag of the old one, which is this bug's trigger. It now uses a new tag.

**Cost.** After a return to the preceding trip, `reset` alone gives no power: it takes `trip` and `reset`.

**A still earlier trip,** or one of another history, replaced it all the same. The node now [accepts only a `reset` that it sees](../applied-trips.md#any-earlier-trip) after such a trip.
The tests are `no_sequence_of_old_disks_ends_a_trip_and_a_trip_and_a_reset_always_recover` and `old_disks_from_within_any_earlier_trip_do_not_erase_the_last_one`.
