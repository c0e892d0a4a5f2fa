# A pause, a crash and a restart stalled a loop until an operator acted

Independent tests of the data path and of the core found it with signals alone. The swarm had shown it before, and excused it.

**Cause.** The paused replica lacks the frames of the slots that it missed, so it cannot verify the state of the only peer that remembers
them. With three replicas, no attempt can leave out either.

**Fix.** After 56 periods of attempts beside one silent and one restarted replica, a replica that lacks the third's commits restarts its loop. That is the
model's existing `Restart` action, so no safety rule changes. The epoch starts from the newest certificate, which has every confirmed command. The
swarm now excuses a stall only beside a liar. A first version did not count attempts in which the replica signed a `RESET`. It stalled when the
lagging and the restarted replica signed an old state for ever. Keeping the backlog's frames would cover only pauses of 16 slots.

**Tests.** `outages::three_replicas_resume_after_a_pause_a_crash_and_a_restart`, and the two tests of unverifiable commits beside it.

**Cost.** About 200 missed periods, and the steps after the newest certificate, usually at most 16; the controller gets `is_state_lost`. A liar can
cause that loss by claiming a restart while one replica is cut off and another lags, because no replica can tell that from the real sequence.
A lasting link failure can have the same effect: the swarm still reports a needless restart in `restart-many-links` 248 and 463, and in `restart-byzantine-long` 245.
