# SIGTERM left 1,900 of 2,000 kW

**Found by.** An independent test of the fixes.

**How it showed.** A controller's `write_safe_setpoints` lowered the power by 50 kW per miss. After SIGTERM to the actuator node, 1,900 kW stayed
until the revert timer expired.

**Cause.** The node called it once, although no further miss follows. So did the SunSpec gateway when the node's workers had stalled.

**Fix.** Both repeat it until the values stay. One that still changes after 256 calls gets its declared safe value.

**Tests.** `the_final_safe_setpoints_are_the_end_of_their_steps`, `test_sigterm_gives_the_end_of_safe_setpoints_that_change_in_steps`,
`a_stall_of_the_workers_gives_the_end_of_safe_setpoints_that_change_in_steps`.

**Cost.** Up to 256 calls per loop at a stop, and the power falls in one step.
