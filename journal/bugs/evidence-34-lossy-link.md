# `--safe-to-stop` approved a stop beside a lossy link

An independent test of the operator's tools let the link between two replicas lose 30%. Four replicas masked that, the stop of a third was approved, and 70 to 77% of the deadlines were missed.
A stop was also approved after two `[[replica]]` tables had been swapped in the file, and the replica could not rejoin.

**Cause.** One recent datagram counted as a working link. Keys were exempt from the comparison with the file, because a reload changes them.

**Fix.** A node counts each interruption of its clock exchanges with a replica as the drop reason `lost`. Five within 30 s forbid the stop of the other replicas. Keys are compared like any setting.

**Test.** `a_lossy_link_between_two_replicas_blocks_the_stop_of_the_others`, `a_stop_is_unsafe_while_the_file_has_other_keys_than_the_remaining_replicas`.

**Cost.** A counter per clock message. An exchange takes place every 16 periods, so slight loss goes unseen: 0.5% at 20 ms does in simulation. On real processes an independent test saw all 7 settings from 2 to 95% refused.
Five restarts or long pauses of one replica delay the next stop by up to 30 s.
