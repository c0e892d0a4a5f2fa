# `save-recording` confirmed a continuous recording that could not be written

An independent test of the operator's tools made every write of a node fail on a disk with free space. `save-recording` printed "6
of 6 nodes have saved".

**Cause.** A request replaced the error of the last write by the result of a check of the directory, which writes nothing. It did
not synchronize the open segment either, and neither did a stop.

**Fix.** In a continuous recording only a successful write clears the error. A request and a stop synchronize the open segment. A
request is refused while the recording has a gap from a failed write within the last `history_s`, since a flight recorder would
have saved that time.

**Test.** `a_request_is_refused_while_a_continuous_recording_has_a_recent_gap`.

**Cost.** One `fdatasync` per request.
