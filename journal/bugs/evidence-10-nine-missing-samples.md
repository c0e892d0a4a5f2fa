# A CSV trace failed its sensor for 9 missing samples

An independent test of cd37a280 found it. The manual's limit is 10.

**Cause.** A gap of 10 intervals was compared with 10 median intervals, so rounding decided.

**Fix.** The threshold lies half an interval above.

**Test.** `a_sensor_fails_from_the_tenth_missing_sample_on_whatever_the_rounding`.
