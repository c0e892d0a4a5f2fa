# One stalled worker stopped a shard

An independent test of deadlines found it. It stopped one of three workers for 8 periods. In a replica beside an inconsistent source, 23 of 340 stalls cost all 64 loops those periods;
in an actuator node, 17 of 200.

## In a replica: fixed

**Cause.** No worker replayed or attached the standby while most loops were contested, so it became detached.

**Fix.** It follows a contested shard too. That alone still cost 7 periods in the new test: a worker without a shard replayed the stalled visit in idle time, so the takeover
found nothing in the log, and neither sent that visit's messages nor repeated its steps. An idle replay now leaves an unfinished visit alone. A worker also announces
its visit before it takes a task, so that a stall just after the lock leads to a repeat.

**Test.** `a_worker_that_holds_the_lock_costs_no_deadline_while_all_loops_need_recovery_ballots`. It replaces the test that required no replay in such periods.

**Cost.** Contested periods are replayed in idle time. A worker without any still lets its standby detach.

## In a device node: open

[A lock for each loop](../device-stalls.md) was tried again, and given up before its conflicts were resolved, for three reasons that come from reading it:

- It drops the votes of a locked loop. So a stall of a few Δ would cost that loop a deadline, while today the votes wait in the socket.
- Records wait for the stalled visit while feedback is already sent, so the checker would need a new exemption.
- The stalled loop still stops, so a site with one inverter gains nothing.

**Test.** `known_issue_a_stall_under_an_actuator_nodes_lock_stops_its_shard`.
