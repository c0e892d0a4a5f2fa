# Under step overload, a confirmed trip did not reach some loops

An independent test of cd37a280 found it. 24 loops had steps of 2.5 periods in all. The same loops missed throughout, and never got the trip setpoints.

**Cause.** A replica signed only after the step, and only if the period had not ended, although a trip's setpoints do not depend on the step.
Two more causes showed only after that was fixed. Decided steps ran in the order of their loops, so the last never ran. A step that had been suspended
for a period got only idle time, of which there was none. A loop with an unexecuted step proposes nothing, so it could take no trip.

**Fix.** If the executed state is tripped without values and no later slot has a command's frame, the replica signs the trip setpoints at the decision.
It records that, so the checker can match the vote. A trip that consists of latching values still needs its step.
In each period, one decided step that has waited 4 periods goes first, and one late step gets a time slice. The period number selects the loop, so the replicas free the same one.

**Test.** `a_trip_reaches_every_loop_while_the_steps_overload_the_workers`, `a_tripped_loop_votes_before_its_steps_unless_one_of_them_has_a_command`.

**Cost.** A tripped loop whose step ends between its decision and its deadline signs twice. In an overload, those turns take one step and one time slice per period from the loops that still meet their deadlines.
