# Latching values after a `deploy` gave a trip with full power

- **Found by:** an independent test of cd37a280.
- **Symptom:** `status` showed a trip, and the loop kept 800 kW.
- **Cause:** the values were classified under the former program, and a trip passes any later state.
- **Fix:** the step drops the values, and so outputs the trip setpoints, unless the receipts show that no switch has followed their base. Classifying in the step was rejected: a failed step must not call the controller, and a module would need a second instance.
- **Test:** `latching_values_are_dropped_only_if_a_switch_has_followed_their_base`.
- **Cost:** values that still latch after such a race give the plain trip too.
