# `check` judged an incident by outdated settings

An independent test of the operator's tools added `ride_through` and later latched a loop. `check` gave the cause `node_stall`.

**Cause.** Every part took the configuration of the oldest compatible segment.

**Fix.** A part takes that of its own first segment of an actuator node. A change within one part is still judged by the setting
at its start.

**Test.** The last assertion of `a_continuous_recording_is_split_at_a_stop_of_8_days`.

**Cost.** None.
