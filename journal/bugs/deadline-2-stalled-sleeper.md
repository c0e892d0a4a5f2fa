# A worker that stalled in its sleep cost most deadlines

An independent test of the engine found it, by stopping one of an actuator node's three workers inside `ppoll`.

**Cause.** The others took its lane over, but watched its sockets only while it was marked as awake. They slept until the next tick.

**Fix.** A worker watches every lane that it served in its last turn, which includes each lane with an expired lease.

**Test.** `input_of_a_lane_that_was_taken_over_ends_a_sleep`.

**Cost.** A lease also expires in a healthy sleep, so the first datagram after a pause wakes every sleeping worker of the node.
