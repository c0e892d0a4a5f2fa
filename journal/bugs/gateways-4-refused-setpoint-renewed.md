# A negatively confirmed setpoint was renewed without an end

- **Found by:** an independent test of cd37a280.
- **Symptom:** 1,500 kW stayed in force after a later setpoint for Q.
- **Cause:** that setpoint copied the unconfirmed value, and got a new lease.
- **Fix:** the lease keeps the confirmed fields, and nothing else is renewed. See [iec104-fields](../iec104-fields.md).
- **Tests:** `a_setpoint_without_a_positive_confirmation_is_never_adopted`.
- **Cost:** none.
