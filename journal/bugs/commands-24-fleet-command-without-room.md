# An immediate fleet command was refused for lack of room

- **Found by:** an independent test of cd37a280.
- **Symptom:** beside 5 pending commands, even a latching one.
- **Cause:** the common start made it a pending one.
- **Fix:** if it cannot be pending, it is signed for the common period itself.
- **Test:** `a_command_for_the_common_start_of_a_fleet_is_pending_only_if_the_loop_has_room`.
- **Cost:** another command before that period then makes it late.
