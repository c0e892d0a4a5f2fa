# A refused or undone change tripped the site

**Found by.** An independent test of the operator's procedures.

**How it showed.** After a rename that the replicas refused, or the undone removal of a loop, the site tripped for 300 s, although every
stop was orderly.

**Cause.** The actuator node wrote only the loops of its present configuration back to `stopped_loops`.

**Fix.** It keeps the other entries. If it ends with a new trip, it keeps only their trips, since that equipment may have had any of those
names.

**Test.** `a_run_under_another_site_name_causes_a_trip_only_if_it_ends_in_one`.

**Cost.** None. A run under a controller with other setpoint names still discards the entries.
