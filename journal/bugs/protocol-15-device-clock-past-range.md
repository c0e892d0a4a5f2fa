# A device node that started with its clock past 2116 never recovered

An independent test of durability found it: the node applied nothing, and used a whole core.

**Cause.** Only replicas ignored a wall clock past 2079. A device node sent times of 2^62 ns or more, which no peer decodes.

**Fix.** Every node's timeline starts under the same limit.

**Test.** `timeline::a_device_node_ignores_a_wall_clock_past_the_time_range`. **Cost.** None.
