# A time offer of whole seconds left every row up to 500 ms early

- **Found by:** an independent test of cd37a280.
- **Symptom:** the error lasted for the epoch.
- **Cause:** no offer corrected an error below 1 s.
- **Fix:** an offered offset of whole seconds is corrected beyond 100 ms. No other is, so replicas that differ cannot move the time back and forth. The first version still failed: with whole seconds, the rows took the period of every time offer. They now leave it free.
- **Test:** `a_fine_time_offer_corrects_a_coarse_one_but_no_other`.
- **Cost:** the error lasts until the next offer, about 1 s, and longer while the kernels bound their error only above it.
