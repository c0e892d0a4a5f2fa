# A crash ended a loop's second trip, and two crashes ended any

**Found by.** An independent test of the fixes.

**How it showed.** A controller tripped to a limit of 50%, then to 0% with its breaker. After a crash 3 s later, the actuator node held 50%
and no breaker trip. A crash within 100 ms of a start lost every saved trip.

**Cause.** `save_trips` wrote at once only if the set of tripped loops changed, and otherwise after 10 s. A start deleted `stopped_loops`,
and the first poll wrote it again. Each rewrite also truncated the file first.

**Fix.** The file is written when any setpoint's trip starts or ends, or has a new value in two polls in a row. A start leaves the declared
trips in the file, and a loop's entry stays until the running loop ends that trip. Writes rename a temporary file.

**Tests.** `only_a_trip_value_that_still_changes_waits_for_the_rewrite_interval`, `a_start_leaves_exactly_the_declared_trips_in_the_file`,
`an_initial_trip_ends_only_on_a_watched_loop`.

**Cost.** Up to 10 writes per second while trips change, on a background thread. A value that changes in every poll is still saved only
every 10 s. The first start after an orderly stop does not wait for the disk, so a power loss at that moment can still lose the trips.
