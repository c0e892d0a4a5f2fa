# Two real-time workers on one core livelocked

An independent test of storage and recovery found it. After a short outage, an actuator node neither applied setpoints nor signalled misses.

**Cause.** One worker held a lane's lock and waited for its step process. The other skipped the lane, and meant to sleep without the
links that had unread input. It took those from its last poll of the lane, which a skip does not repeat. So every sleep ended at once,
and `SCHED_FIFO` never ran the holder.

**Fix.** The links are polled just before such a sleep, and a real-time worker asks for at least 20 us after a skip.

**Test.** `unread_input_of_a_locked_lane_does_not_end_a_sleep`.

**Cost.** One system call per usual lane before a sleep that follows a skip. A datagram that arrives just then waits for 20 us.
