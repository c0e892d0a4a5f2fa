# Latching values after a `deploy` gave a trip with full power

- **Found by:** an independent test of cd37a280.
- **Symptom:** `status` showed a trip, and the loop kept 800 kW.
- **Cause:** the values were classified under the former program, and a trip passes any later state.
- **Fix:** the step drops the values, and so outputs the trip setpoints, unless the receipts show that no switch has followed their base. Classifying in the step was rejected: a failed step must not call the controller, and a module would need a second instance.
- **Test:** `latching_values_are_dropped_only_if_a_switch_has_followed_their_base`.
- **Cost:** values that still latch after such a race give the plain trip too.

A review found a rest. With a base from after the `deploy`, a replica that lagged behind it still classified the values under the former program, and a liar supplied the second offer.
A replica now accepts values that may latch only once its certified state has had their base, or has reached their first period. The client repeats a trip meanwhile.
The test is `a_replica_that_lacks_the_senders_state_does_not_vouch_for_latching_values`.
