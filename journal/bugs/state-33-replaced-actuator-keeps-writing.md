# The replacement of a host left the old actuator node running

A review of the manual found it. An actuator node whose key is revoked signals misses, so it writes the safe setpoints
to the equipment that the new node controls.

**Cause.** The procedure did not stop the old node.

**Fix.** It does now.

**Test.** None: only the manual changed.

**Cost.** None.
