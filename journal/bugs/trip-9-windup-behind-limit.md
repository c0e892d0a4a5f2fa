# The dispatch wound up behind a battery limit

**Found by.** An independent test of the inverter behind the SunSpec gateway.

**How it showed.** When a current limit of 0 ended, the power rose to 2,500 kW in 0.25 s, also against the droop.

**Cause.** Only a copy of the dispatch was limited. The droop filter, the reactive dispatch and the volt-var filter had the same defect.

**Fix.** Battery and thermal limits reduce the stored values, as fast as the output follows them. The limits that depend on the voltage only
stop the ramp, because the site must return at once after a sag. The seeded test also found that the droop wound up before the first
application.

**Rejected.** Storing the limited value at once: one wrong reading would take the site to 0 and cost a ramp of 10 s.

**Test.** `ramps.rs`, with the seeded `no_sequence_of_commands_limits_misses_and_frequency_events_exceeds_a_ramp`.

**Cost.** A few comparisons per step.
