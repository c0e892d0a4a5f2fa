# A crash ended a loop's second trip, and two crashes ended any

**Found by.** An independent test of the fixes.

**How it showed.** A controller tripped to a limit of 50%, then to 0% with its breaker. After a crash 3 s later, the actuator node held 50%
and no breaker trip. A crash within 100 ms of a start lost every saved trip.

**Cause.** `save_trips` wrote at once only if the set of tripped loops changed, and otherwise after 10 s. A start deleted `stopped_loops`,
and the first poll wrote it again. Each rewrite also truncated the file first.

**Fix.** The file is written when any setpoint's trip starts or ends, moves away from the safe value, or has a new value in two polls in a
row. So a value that waits for the 10 s is only a weaker one than the saved. Writes rename a synced temporary file. A start only appends a
line after which the declared trips alone count, so a power loss at that moment cannot lose them.

**Tests.** `only_a_trip_value_that_still_moves_towards_the_safe_one_waits_for_the_rewrite_interval`,
`a_start_leaves_exactly_the_declared_trips_in_the_file`, `a_start_keeps_the_bytes_of_the_saved_trips_whatever_part_of_its_write_is_lost`.

**Cost.** Up to 10 writes per second while trips change, on a background thread.

## The output mirror

A trip must not wait for the disk, so the file always lags. The workers already stored each output in atomic words for the saving thread.
Those words are now a mapped file on tmpfs, which the next process reads. No crash can then lose a trip, declared or inferred, or an
[applied period](state-22-actuator-periods.md).

**Rejected.** Mapping a file in the data directory: a store can wait for its writeback, and a restore rolls it back. Inferring trips on the
saving thread: it would take the workers' step process, and a call that timed out would be cached for them.

**Tests.** `a_declared_or_inferred_trip_that_is_not_on_disk_outlasts_two_crashes`, `a_trip_that_only_the_previous_process_had_reaches_the_disk`.

**Cost.** One more store per loop and application, and 16 bytes plus 8 per setpoint of tmpfs per loop, until the next boot.

**Open.** A power loss of the actuator node's host loses a trip of the last 0.1 s and one write, and any inferred one
(`known_issue_a_trip_that_is_not_on_disk_outlasts_a_power_loss`, `known_issue_an_inferred_trip_outlasts_a_power_loss`). The device then has the
declared safe values until the next application. Closing the first window would delay each trip by a write, and block it on a failed disk.
