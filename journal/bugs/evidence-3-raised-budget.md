# Raising the budget destroyed the waiting trip

An independent test of the evidence tools followed the manual: it raised `recording_budget_mib` for a trip that waited in
memory. The reload asked for a restart, and the restart lost the trip.

**Cause.** The budget was not reloadable, and a waiting second was written under the configuration of its own time.

**Fix.** A reload applies the budget unless it turns the recording on or off, and the present budget decides whether there is
room. A node that is stopped with a waiting incident also reads the budget from the file, for the operator who restarts without
a reload.

**Test.** `a_reload_applies_a_raised_budget_to_a_waiting_request` and
`a_waiting_trip_is_saved_when_the_node_stops_for_a_raised_budget`.

**Cost.** None on the control path.
