# `check` reported successive faulty replicas as violations

The journal named it, and an independent test of the evidence tools corrupted one replica's memory, and 4 s later another's. No
deadline was missed, and `check` reported 187 violations.

**Cause.** `check` could leave out only one replica, for the whole recording.

**Fix.** It takes the first violation, finds the one replica without which that is gone, and repeats this for the next. At any
time only one replica is left out, so overlapping faults remain violations. **Still open:** different replicas that are faulty
in different shards at once.

**Test.** `successive_faulty_replicas_are_named_and_overlapping_ones_remain_violations`.

**Cost.** Five passes over the recording per fault, for at most 8 faults.
