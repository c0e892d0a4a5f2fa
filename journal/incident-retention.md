# Which incidents are kept

## Problem

A token bucket of 32 incidents per day was spent by 17 short Modbus interruptions, with 3 MB of a budget of 1,024 in use, and the
trip that followed was saved nowhere. A warning in the log was the only sign. Separately, the check for free space ran every second
and deleted segments until the reserve was free, so a disk that another file filled for 3 s cost every incident.

## Options

None was measured; the sizes are those of `flight-recorder.md`.

| Option | Verdict |
|---|---|
| No limit but the budget, oldest first | Routine misses of 200 loops write 320 GB a day, and displace a trip in 5 minutes |
| A token bucket of bytes with a reserve per severity | It needs a second rule for deletion, and a restart refills it |
| One rule for deletion: by severity, and among equals after a day (chosen) | It limits the writes too, to a budget per severity and day, and its state is on the disk |

- Trips would fill the budget for good, so protection ends after 30 days.
- With that rule alone, routine misses fill the budget and keep the alarm raised all day, and `status --wait-s` never succeeds. So minor
  triggers count only until they have written a quarter of the budget in a day. Nodes reach that at different times, so a minor
  incident can lack some nodes' records. That is why the earlier limit counted incidents. Missing records are now shown as such.
- A trip often follows a lesser trigger within seconds. Saved seconds stay in the history without their bytes, so that the trip raises
  the severity of their segment. `incident.json` has version 2 for the severity. Version 1 ranks as a request, which only a trip or a
  request replaces.
- A wrong first attempt measured a segment's age from the waiting incident's trigger. That incident would have waited for ever.
- Nothing is deleted for the checkpoints any more. A recording never takes their space, and another writer would take what is freed.

## Tests changed

- Removed with their mechanisms: `endless_minor_incidents_stay_within_the_limit_and_leave_room_for_major_ones`,
  `the_oldest_segments_are_deleted_until_the_checkpoints_fit` and `an_incident_is_still_saved_after_an_hour_of_further_ones`. They are
  replaced by `endless_minor_triggers_write_a_quarter_of_the_budget_in_a_day`, `nothing_is_selected_unless_it_frees_enough`,
  `a_disk_that_another_file_fills_costs_no_incident` and `only_bytes_limit_incidents_and_a_trip_replaces_the_least_severe`.
- `only_the_seconds_around_an_incident_are_written_and_each_once`: a more severe trigger is now announced again, and saved seconds count
  towards `history_s`. `only_changes_after_the_start_are_triggers` expects the new severity for a trip.
