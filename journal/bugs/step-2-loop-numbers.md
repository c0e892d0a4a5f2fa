# Trial steps decided whether a controller uses `loop_id`

An independent test of users' controllers found it. After a renumbering, a loop rated 100 kW delivered 250 kW.

**Cause.** Between 1 and 64 synthetic steps cannot show that no path reads the number.

**Fix.** Renumbering is refused unless `uses_loop_id`, or `quorumloop_uses_loop_id` in C, returns false. The inverter declares that.
The C function is optional, so the ABI stays at version 1.

**Test.** `a_controller_depends_on_loop_numbers_unless_it_declares_otherwise`.

**Cost.** Any other controller needs the declaration, or one `carry_over` line per renumbering.
