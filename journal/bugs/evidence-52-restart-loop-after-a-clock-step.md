# Restarts that were hours apart counted as a restart loop

An independent test of [evidence-45](evidence-45-actuator-restart-loop.md) set an actuator node's wall clock back by a day, and restarted the node every 62 s.

**Cause.** A process's duration came from `started_at`, which never decreases. After the step it grew by 1 ns per start.

**Fix.** The output mirror also has the start on the monotonic clock. A mirror without it restarts the count.

**Test.** `restarts_that_are_an_hour_apart_are_no_restart_loop_after_the_wall_clock_was_set_back`.

**Cost.** None.
