# A command equal to `limit` was reported as deferred

Found by an independent test of the gateway's fixes. The equipment delivered 98.5% of 600 kvar, and `status` exited with 1.

**Cause.** The tracker's correction reached the limit first, which stopped the dispatch just short of the command.

**Fix.** A command is not deferred while the actuator applies exactly its value.

**Test.** `a_command_that_equals_the_limit_of_the_actuator_is_not_deferred`.

**Cost.** None.
