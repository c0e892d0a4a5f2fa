# Frames that were 8 s old reached the step with age 0

An independent test of cd37a280 found it. A sensor host booted 8 s ahead, and its first frames arrived 8 s late. About 55 steps got them as current.

**Cause.** Until the replicas had confirmed its time, the sensor node labelled its frames with the periods of its wall clock.

**Fix.** It sends none until then, and records them without recipients. A challenge of the replicas would take the same round trip as the confirmation.
Without the records, the checker took the node for stopped, and excused the misses of a loop that did not start.

**Test.** `a_sensor_node_sends_no_frame_until_its_time_is_confirmed`. `the_frames_of_a_sensor_node_that_knows_only_its_wall_clock_are_shifted` used the former
behaviour, and now sends its frames to a replica itself.

**Cost.** A new sensor node that hears fewer than 2 replicas supplies no readings. A node in another language that chooses to count on its wall clock is still exposed.
