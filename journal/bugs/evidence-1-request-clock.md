# `save-recording` confirmed without saving

An independent test of the evidence tools ran `save-recording` on a host whose clock was 90 s behind. It printed "6 of 6 nodes
have saved", and no node had a segment.

**Cause.** The request carried the operator's wall clock, and each node saved only the seconds before that time.

**Fix.** The command asks each node for the time of its recording, and signs a request with that time for that node alone. So
the request covers all that the node has in memory, a repetition of it saves nothing later, and a faulty node cannot obtain a
request that is valid on another. Saving everything regardless of the time would have let a captured request replace earlier
requests at will.

**Test.** `a_request_saves_the_recordings_whatever_the_clock_of_the_operator_shows`.

**Cost.** One more TCP request per node. The signed bytes of notices changed, so the operator needs the new binary.
