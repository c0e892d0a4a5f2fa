# No trip opened a battery that needs function code 6

**Found by.** An independent test of cd37a280.

**How it showed.** It passed commissioning and `arm`, and refused the first opening.

**Cause.** Each write used function code 16, and nothing wrote a closed switch.

**Fix.** A refused write of one register is repeated with function code 6. Unlike a recorded function code, that also repairs existing records. Commissioning writes to each switch the position that it has, and refuses the loop if that fails.

**Test.** `equipment_that_needs_function_code_6_is_armed_and_tripped`, `a_switch_that_takes_no_write_is_refused`.

**Cost.** Such equipment gets two requests per write of one register.
