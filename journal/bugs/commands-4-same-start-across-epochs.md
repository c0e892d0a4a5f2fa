# Of two commands with one start, the earlier stayed in force

- **Found by:** an independent test of cd37a280.
- **Symptom:** after a new epoch the correction lost, or a latching fallback tripped the loop.
- **Cause:** a stored time had the fraction of a period of its epoch's offset.
- **Fix:** adding a timed command first gives all stored times the present fraction. Comparing exact UTC was rejected: sites whose offsets differ by microseconds would start in different periods.
- **Test:** `of_two_commands_with_one_start_the_later_stays_in_force_whatever_the_offsets_of_their_epochs`.
- **Cost:** a stored time moves by less than a period.
