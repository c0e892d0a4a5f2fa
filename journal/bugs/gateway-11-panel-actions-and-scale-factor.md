# A changed scale factor, a disabled function, and a disconnection during a trip

Found by an independent test of the connectors, after `sunspec-field-equipment.md` had named the limits. 5,004 kW for 1
s; a function that was disabled at the panel ran again after 7 s; a local disconnection during a trip was undone.

**Cause.** A detected change of the scale factor stopped all writes for 1 s. A disabled function looked like a restart.
An open switch was not observed further.

**Fix.** A wrong write ends the feedback at once, and the cycle that detects it writes a safe value of 0. A function that is disabled while its
revert time remains waits for a command. An indicator that opens during a trip locks out.

**Still open.** Modbus has no conditional write and scale factors are read-only, so the one write after a change cannot
be prevented: the responses before it are the same with and without the change. It lasts one cycle, 0.04 s on real nodes. Likewise the write that restarts the revert timer enables a function that
was disabled since the same cycle's read. A disconnection of equipment that is already fully disconnected changes no
point, so the gateway gets the same responses with and without it (`disconnection_during_trip.py`). Locking out after every trip would end
the automatic reconnection. Modbus function 23 does not help with the scale factor, because it writes before it reads.

**Failed attempts.** Reading model 704 again after each write shortened the wrong value but did not prevent it: real nodes still gave 5,018 kW, for 0.01 s. In the simulation it lasted
2 ms instead of 40 with 1 ms per request, and 40 ms instead of 100 with 20 ms. With 10 or 20 ms per request every write cycle took 20% longer, which delays each setpoint and trip, so it was not adopted.

Locking out after every trip passed `disconnection_during_trip.py`, and failed the five simulation tests in which a trip must not lock out.

**Tests.** `a_write_with_an_outdated_scale_factor_lasts_one_cycle`, `a_write_with_an_outdated_scale_factor_lasts_two_cycles`,
`only_a_command_enables_a_function_that_was_disabled_locally`, `leaving_the_grid_during_a_trip_locks_out`.

**Cost.** Equipment that restarts disabled but keeps its revert time needs a `dispatch`.
