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

**Failed attempt.** The inverter's limit was made strict again, and six real nodes ran a site at 100 kW for 60 s, without a fault (one run each, on a loaded host).

| Period, `interval_ms`, time per request | Dips to 0 with the minimum | With the strict limit |
|---|---|---|
| 80, 80, 38 ms | 0 | 2 |
| 200, 200, 90 ms | 0 | 5 |
| 200, 100, 5 ms | 0 | 0 |

The first two rows follow the manual of 0.3.0, so a strict `get_age_limit` would have to refuse them. Their remedy is a period of twice the poll, which makes every reading and trip later
than it is now, so users gain nothing from the refusal. Equipment that is fast enough for the third row gets the limit of 100 ms already with a period of 50 ms or less.
