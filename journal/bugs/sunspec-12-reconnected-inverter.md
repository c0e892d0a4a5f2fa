# A tripped inverter that connected again got no stop and no alarm

**Found by.** An independent test of cd37a280.

**How it showed.** `715.OpCtl` still read 0 while `701.ConnSt` was 1.

**Cause.** Only a battery's switch was checked against a state.

**Fix.** `703.ES` and `715.OpCtl` count as open only if `701.ConnSt` shows no connection.

**Test.** `an_inverter_that_connects_during_a_trip_is_stopped_again_or_reported`.

**Cost.** None.
