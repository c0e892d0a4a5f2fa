# A trip was forgotten if the last command had expired

**Found by.** An independent test of stored state.

**How it showed.** A timed command expired during the 300 s after a trip. In one stop, the actuator node was replaced and the controller
changed with `carry_over` `"commands"`. The next command gave 400 kW, 14 s after the trip.

**Cause.** The inverter inferred from the command in force whether its initial state replaced one that had run the site.

**Fix.** `Input::has_had_command` also counts the expired commands in the state.

**Test.** `a_trip_outlasts_a_new_controller_and_a_new_actuator_node_after_the_last_command_has_expired`.

**Cost.** Such a loop waits 300 s if its actuator node cannot rule out a trip, as one with a command in force did already. Each step compares
16 more bytes, which is unmeasured. The fingerprint is unchanged.
