# With a narrow droop deadband, the inverter followed no new active power

- **Found by:** An independent test of cd37a280.
- **How it showed:** With `droop_deadband_hz=0` and 1 mHz of noise, a site stayed at 500 kW after commands of 0 and 1000 kW.
- **Cause:** Any frequency response froze the dispatch.
- **Fix:** Only a deviation beyond the default deadband of 0.036 Hz does. A refusal of narrow deadbands would have excluded values that IEEE 1547 allows, and stopped nodes whose files have one.
- **Test:** `a_site_with_a_narrow_deadband_follows_commands_at_an_ordinary_frequency`.
- **Cost:** The steps differ from 0.5.0's only for such a deadband. The state keeps its meaning, so the version stays: a new one would have ended the replay of all earlier recordings.
