# Equipment with a minimum power never started, and its own grid response latched reversed power

**Found by.** An independent test of cd37a280, by reading the code.

**How it showed.** In the simulation, equipment that stores 0 below 4.8% of `limit` passed commissioning and stayed at 0 kW. With `grid_models = [711]`, a
frequency response against the setpoint stopped the site until `arm`.

**Cause.** The writes exceed a clamp by 3% of `limit`, and commissioning proves 5%. The check of the direction took the whole power for the setpoint's.

**Fix.** After 8 s at 0 the writes may reach 5%. The direction of a power that a declared grid function changes is not checked; commissioning proves its sign.

**Tests.** `equipment_that_stores_0_below_a_minimum_starts_if_commissioning_has_moved_it`, `a_declared_response_to_the_grid_is_no_reversal`.

**Cost.** A clamp at 0 of over 8 s ends in a step of 5%. With such a grid function, only the controller detects a sign that changes later.
