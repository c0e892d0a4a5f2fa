# A carried step that timed out on two replicas stalled a loop for good

An independent test of the core under load found it, with four correct and connected replicas. A third was paused around the first step after a checkpoint.

**Cause.** The two had restarted the loop, and had to carry that step into the new epoch. Its timeout restarted the loop again, without the guard of
[step-7](step-7-repeated-abort.md). Each restart cleared the reports and the stall clock, so they never signed what the other two proposed.

**Fix.** A replica that has already forgotten its votes does not restart for a carried step. It proposes nothing, and signs what 2 peers propose. Rule L's
steps restart no loop, and no other place does so for a step.

**Tests.** `epochs::a_restarted_replica_whose_carried_step_times_out_signs_what_two_peers_propose` and `timeouts_of_a_carried_step_on_two_replicas_do_not_stall_the_loop`.
Of 48 simulated phases, 10 stalled before, and none misses over 130 periods now.

**Cost.** None.
