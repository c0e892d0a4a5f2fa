# Timeouts on two replicas stalled a loop for good

An independent test of users' controllers found it. With a third replica paused just after the timeouts, the loop never resumed.

**Cause.** The two replicas fetched the slot from their peers, failed it at once, and restarted the loop, 2,158 times in one simulation.
Each restart renewed the fence and the stall clock, so they never reported.

**Fix.** A replica whose step aborts in the same slot again does not restart while it is still fenced. It waits for a later certificate
or a new epoch, as a slow replica does.

**Test.** `timeouts_on_two_replicas_beside_a_pause_of_a_third_do_not_stall_the_loop`.

**Cost.** A slot is tried twice instead of without limit. On real processes the loop resumed after 83 to 88 periods.
