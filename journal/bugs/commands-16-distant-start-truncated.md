# A distant start was stored too early at short periods

- **Found by:** an independent test of cd37a280.
- **Symptom:** 18 h early at 125 us.
- **Cause:** the delay saturated at 32 bits.
- **Fix:** it has 56 bits, in bytes that the frame did not use.
- **Test:** `a_delay_and_a_lateness_of_over_32_bits_are_kept`.
- **Cost:** none.
