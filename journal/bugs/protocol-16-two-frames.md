# A restarted sensor node sent two frames for a period

An independent test of the core found it in 9 to 16 periods of 30 restarts, with a wall clock that differed from the timeline.

**Cause.** The node sent frames on its wall clock before the first clock answer. The replicas shifted one into the period that it then sampled again.

**Fix.** For 3 periods it sends no frame with an unconfirmed time. If it has sent one later, it leaves out 2 periods after the confirmation.
Never sending such a frame was tried first, but a node that gets no answers must keep working.

**Test.** `device_links::a_restarted_sensor_node_first_waits_for_the_confirmation_of_its_time`.

**Cost.** The first frame waits for one round trip to two replicas.
