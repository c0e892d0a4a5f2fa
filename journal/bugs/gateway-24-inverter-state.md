# `802.SetInvState` had no lockout

Found by an independent test of the clients and connectors. An inverter that was stopped in local control was started 50
ms after that ended.

**Cause.** The point was treated as information, although the manual lists it as a switch.

**Fix.** If the mapping stops the inverter with it, it is a switch and an indicator like the others. Standby counts as
closed.

**Tests.** `test_only_a_command_starts_an_inverter_that_was_stopped_locally`.

**Cost.** With that mapping, an inverter that is stopped when the actuator node starts needs a `dispatch`.
