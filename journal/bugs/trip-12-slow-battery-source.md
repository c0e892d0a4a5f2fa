# A battery source below 10 Hz pulsed the power

**Found by.** An independent test of the reference inverter.

**How it showed.** At 2 Hz the site stood by in 76 % of the periods.

**Cause.** `battery_alarms` comes from the battery source, but had the age limit of 100 ms.

**Fix.** It has the limit of the other battery channels, 3 s.

**Test.** `stale_channels_give_the_safe_setpoints_until_they_return`.

**Cost.** The site runs for up to 3 s without a reading of the alarms.
