# A loop had no command for a moment beside its schedule

- **Found by:** an independent test of cd37a280.
- **Symptom:** the first step after an outage got no row if a command was waiting (shards-11). A workstation that was 1.8 s ahead ended the running schedule early (shards-6).
- **Cause:** any command took the slot before the rows. The client continued a schedule only if the new first row was ahead on its own clock.
- **Fix:** rows that the step lacks come before any command but a trip. The client allows for the 2 s by which its clock may differ.
- **Test:** `after_an_outage_the_present_row_precedes_a_command_that_has_waited`, `a_workstation_that_is_ahead_continues_the_present_schedule`.
- **Cost:** such a command starts one period later.
