# A lower rating made the limits of the battery implausible

- **Found by:** An independent test of cd37a280.
- **How it showed:** `set rated_power_kw=800` stopped a site at 500 kW after 3 s.
- **Cause:** The plausible range of the battery's current limits shrank with the inverter's rating.
- **Fix:** That range is at least the reference site's, ±6000 A.
- **Test:** `a_derated_site_keeps_its_power_beside_the_unchanged_limits_of_its_battery`.
- **Cost:** A small site accepts larger limits, which its rating bounds. A battery that allows over 6000 A still needs a rating of at least 2500 kW per 6000 A at the reference voltage.
