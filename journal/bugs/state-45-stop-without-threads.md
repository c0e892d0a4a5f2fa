# A stop without a free thread did not write `stopped_loops`

An independent test of the operator's tools sent SIGTERM while `pthread_create` failed. After the next start of all nodes, the inverter waited 300 s.

**Cause.** The last write started a thread of its own, so that a hung disk cannot hold up the stop.

**Fix.** The thread that saves the trips, which runs from the node's start, does that write, under the same timeout.

**Test.** `the_power_returns_after_a_stop_during_which_no_thread_could_start`.

**Cost.** None. If the disk fails that write, the node still logs it and exits with 0, and the inverter waits.
