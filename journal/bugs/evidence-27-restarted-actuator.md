# A restarted actuator node hid what the replicas had saved before

An independent test of the operator's tools restarted an actuator node and ran `save-recording`. The replicas saved 30 s, but the
part began at the restart.

**Cause.** Another node's interval counted only if no segment of an actuator node covered its trigger.

**Fix.** A replica's interval above minor also extends the part if it exceeds those of the actuator nodes by over 2 s. Without
that tolerance, a routine request would have unrecorded periods, since each node has its own second for it.

**Test.** `a_restarted_actuator_node_does_not_hide_what_the_replicas_saved_before`.

**Cost.** A request has `unrecorded` periods if the actuator node's memory holds less time than a replica's.
