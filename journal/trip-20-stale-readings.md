# The site acted on readings older than 100 ms

**Found by.** An independent test of the reference inverter.

**How it showed.** At a period of 500 ms it ran on readings that were 1 s old. A sag of 0.15 s before a sensor outage of 3 s tripped as one
of 2 s.

**Cause.** Each age limit was at least 2 periods, and a stale reading could expire a timer.

**Fix.** A timer runs on while its reading is stale, but trips only when a recent reading confirms the excursion.

**Undone.** Removing the minimum of 2 periods caused [a worse bug](gateway-27-dips-at-long-periods.md), so that part stays open.

**Test.** `a_sag_before_a_sensor_outage_trips_only_if_the_next_reading_still_shows_it`, and the expected failure
`known_issue_the_age_limit_holds_at_a_period_that_is_longer`.

**Cost.** An excursion that ends unobserved gives standby, and no trip.

**Open.** Two documented behaviours exclude each other. The SunSpec page says to raise the period for equipment whose poll takes over 50 ms,
and that helps only because the age limit grows with it. With a fixed 100 ms, equipment whose poll takes longer has no valid reading at all.

**Left to try.** Without the minimum, `test_field_equipment.py` now passed 7 of 7 runs beside stalls of up to 80 ms; the other gateway tests
were not run. A complete fix also changes `get_age_limit` in the gateway and the limit of `stale_input`, and must refuse an `interval_ms` above
half the period, which 0.3.0 recommends for slow equipment. Each late frame would then cost one period of standby.
