# The swarm violates agreement in `clock-async` 5370

A long run of the swarm found it. No node can follow that schedule, but a review of the argument found another way to the same state.

**How it showed.** A replica restarts with its clock 4 periods behind, so its fence does not cover the stalled slot in which it has observed. It observes another value there,
takes its peers' votes for its first observation as votes for the second, and executes that without an output.

**Cause in the swarm.** The scenario gave the state machine a raw wall clock. A node gives it the timeline, and `FenceGuard` renews the fence until 2 peers have confirmed the time.
One of them is correct and has answered after the restart, so neither an empty disk nor one liar leaves the fence too low at that moment.

**Cause in the product.** After the confirmation, the fence still followed every backward move of the timeline. A replica whose wall clock is behind runs on an estimate. If its
peers' answers expire, and the next ones are as late as the clock is behind, their bounds include the wall clock, and the timeline moves to it. The fence then fell below a slot
that had been open since before the restart. That takes no liar and no loss of a disk. It was shown with the production `Timeline`, `FenceGuard` and `Replica` in virtual time,
up to the lifted fence, and not on node processes.

**Fix.** A backward move lowers a fenced loop's fence only to that of a start at the new time. `clock-async` runs with the timeline and the guard, and no longer allows
a second observation to a replica with a wrong wall clock. The other `clock*` scenarios keep the raw clock, which stands for a timeline that moves in any way.

A loop that restarts itself near a backward move had the same fault; see [protocol-30](protocol-30-second-vote-after-lost-disks.md).

**Tests.** `a_backward_move_of_a_confirmed_timeline_lifts_no_restart_fence` fails without the fix. `a_restart_with_the_clock_behind_keeps_agreement` runs seed 5370.

**Cost.** One pass over the fenced loops when the timeline moves back.
