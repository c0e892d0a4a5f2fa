# Dozens of blocked steps timed out one after the other

An independent test of users' controllers found it. The last of 48 loops resumed after over 1,000 periods.

**Cause.** Only a step's own time slices counted towards its timeout.

**Fix.** A process reports whether its step has waited in a system call. The time between two such slices counts too, up to 50 ms.

**Test.** `a_blocked_step_times_out_after_few_slices_if_they_are_far_apart`.

**Cost.** Two `getrusage` calls per pause. The last loop resumed after 154 periods. The delays of the other loops still add up: with all nodes
on 2 cores, each missed 20 periods. Steps that spin still need their 4 periods of processor time each.

**Not kept.** Each blocked step keeps a process, so after 3 of them the worker waits for forks. With 52 spare processes per worker, the 2 other loops of `hung_loops_delay_others.py` missed 8 deadlines
in each of 4 runs, against 60 to 82, with all nodes on 3 loaded cores. That is still no fix, since each hung step takes a time slice to detect, and it costs every start 52 forks and 104 descriptors per worker.
