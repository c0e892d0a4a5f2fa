# An IEC 104 setpoint gave other fields their defaults beside a schedule

- **Found by:** an independent test of cd37a280.
- **Symptom:** after an outage, a setpoint for Q set P from the row's value to 0.
- **Cause:** the certified state has two rows, and a time beyond them read as no command.
- **Fix:** the attempt waits for a state that has the row of its start.
- **Tests:** `a_setpoint_waits_for_a_state_that_has_the_present_row`.
- **Cost:** if rows are shorter than the delay of a command, as with a period of 300 ms and rows of 1 s, the setpoint can be refused after a timeout.
