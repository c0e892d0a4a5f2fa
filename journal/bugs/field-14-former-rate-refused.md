# A lower rate made the earlier fast history inaccessible

- **Found by:** an independent test of cd37a280.
- **Symptom:** after a reload with `rate_hz = 1`, an export at 20 Hz was refused.
- **Cause:** the request was checked against the present settings.
- **Fix:** a request that these do not cover is refused only if the first samples of its range do not cover it either.
- **Test:** `the_rates_and_channels_of_former_settings_are_found_in_their_time`.
- **Cost:** a mistyped channel is reported after up to 4 windows.
