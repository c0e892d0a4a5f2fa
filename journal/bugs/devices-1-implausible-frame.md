# One implausible reading of the first sensor node stopped the loop

An independent test of cd37a280 found it. The second node's reading was valid.

**Cause.** The choice between two frames counted only readings that are not finite.

**Fix.** It also counts those outside the configured plausible range, first in the channels that the controller uses. It does not follow a range that `set` has changed: that is in the loop's state, which differs between replicas while one lags.

**Test.** `an_implausible_reading_loses_like_one_that_is_not_finite_and_used_channels_count_first`.

**Cost.** With a pair of sensor nodes, 16 bytes per loop and channel, and two comparisons per reading.
