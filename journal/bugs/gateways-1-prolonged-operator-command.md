# A setpoint for Q made an operator's timed power permanent

- **Found by:** an independent test of cd37a280.
- **Symptom:** 1,000 kW for 6 s was still in force 18 s later, and a fallback trip never came.
- **Cause:** the gateway copied the values in force without their end, and renewed the copy.
- **Fix:** it owns only the fields that it was sent. Its command expires when the source of the others changes, and at a fallback trip. See [iec104-fields](../iec104-fields.md).
- **Tests:** `a_field_from_an_operators_command_ends_with_that_command`, `a_command_with_only_own_fields_covers_a_schedule_but_no_fallback_trip`, `each_value_is_the_operators_present_one_or_confirmed_or_within_its_duration`.
- **Cost:** one more command per row while a field follows a schedule.
