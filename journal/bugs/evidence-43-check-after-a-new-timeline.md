# `check` reported false violations and no misses after a new timeline

An independent test of the operator's tools restarted all replicas with empty disks and clocks 8 s behind. The actuator node refused the reused
period numbers, and `status` counted 400 misses. `check` counted none, and reported 14 periods as applied again.

**Cause.** A node's segments were sorted by their times, which the new timeline had reused. The checker holds one outcome per period number, and
an application hid a miss.

**Fix.** The segments of one process are sorted by its monotonic clock. Once a deployment's actuator node signals a miss over 500 ms and 4 periods before
its last application, each number that gets a second outcome adds a loop period and a `fault_limit` miss.

**Test.** `check_counts_the_misses_of_reused_period_numbers_and_keeps_both_timelines_in_order`.

**Cost.** `check` reads the first chunk of each segment once more. The added misses have no attribution, and `replay` and the page show one outcome per number.
If the actuator node also restarts within the incident, its segments are still sorted by time.
