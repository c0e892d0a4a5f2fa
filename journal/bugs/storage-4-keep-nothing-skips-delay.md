# `apply --keep nothing` skipped the reconnection delay

- **Found by:** An independent test of cd37a280.
- **How it showed:** An inverter with almost 300 s to wait gave 426 kW 7 s after its trip.
- **Cause:** The conversion cleared `has_had_command`, so the loop counted as being commissioned.
- **Fix:** The conversion keeps that flag.
- **Test:** `a_loop_that_keeps_nothing_has_still_had_a_command`.
  `a_trip_between_apply_and_the_restart_outlasts_a_controller_that_keeps_nothing` had expected the skipped delay, and now requires the trip.
- **Cost:** None.
