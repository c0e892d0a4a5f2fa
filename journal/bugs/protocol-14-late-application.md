# An actuator worker that stalls before the device call applies late

An independent test of the core saw it 13 times in 2.4 million applications.

## The node's own delay: fixed

**Cause.** Between its clock reading and the device call, the worker asked the controller whether a trip passes the latch, and whether provisional setpoints would replace a trip.
Each query to an isolated controller can take 4 ms, which is two default periods. The record still had the earlier time, so the checker saw nothing.

**Fix.** The worker reads the clock again after those queries. If the period has ended, it signals a miss. The latch holds the trip in that miss, and late provisional setpoints have no effect.
The checker follows the latch there too.

**Tests.** `device_input::a_query_of_the_controller_that_ends_after_the_deadline_turns_the_period_into_a_miss`, and `ride_through::a_miss_can_hold_a_trip_that_the_latch_would_apply` for the checker.

**Cost.** Each application compares its setpoints with the provisional ones twice instead of once. Only latched and provisional periods copy the held values and read the clock again. That was not measured, because the host was overloaded.

## A stall of the host: no fix is possible

Only copies of the setpoints now lie between the reading and the call, but the kernel or the hypervisor can take the processor there.

Take any program, and a run in which it applies a period in time. In a second run, the host stops it for a period just before the instruction that changes the output. The program has read
the same values in both, so it executes that instruction in both. A margin before the deadline only lengthens the stall that this takes. A restartable sequence detects neither a
hypervisor's stall nor one within the device's own code. Only the equipment can refuse the late value, by checking the period that `apply_setpoints` gets. After the stall, the node
signals each further period that has ended as a miss.

**Test.** `device_input::known_issue_a_stall_after_the_last_clock_reading_delays_an_application` stalls after each clock reading in turn, and is expected to fail.
