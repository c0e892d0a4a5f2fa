# A replica without a commit blocked an epoch that its two correct peers proposed

The swarm found it in `clock-byzantine` 700948, which missed 245 periods and resumed only with the liar's help. It is a part of what [protocol-6](protocol-6-stall-after-pause.md) left open beside a liar.

**Cause.** One replica had committed a frame that the source had sent only to it and to the replica that then restarted. Both proposed the state after that frame. The third could not verify it,
and followed 2 peers only by rule Y, which a liar prevents by claiming to remember its votes.

**Fix.** After 80 periods of attempts, a replica without a commit in its open slot signs what 2 peers propose, if both bases include its last decided slot. One of the two is correct, so nothing is forged, and the replica
gives up no vote. It waits that long so that a stolen signature counts no sooner than before.

**Tests.** `swarm::a_replica_without_a_commit_joins_two_peers_that_carry_one`, two tests in `epochs.rs` with three mutations, and two seeded bugs of `model/Protocol.tla`. With the rule, TLC found no error for
1 slot and a restart, for 2 slots, and for 1 slot and a recovery ballot. The three largest configurations of `scripts/check-model` were not rerun. Over 13,000 schedules of the swarm had no violation.

**Cost.** None outside such a stall. Seed 700948 now misses 130 periods.

**What remains.** If only its holder can verify the commit, the loop still stalls until the liar is stopped. In the first 9,500 schedules of `leader-restart-byzantine`, such stalls fell from 8 to 4.
`known_issue_a_restart_beside_a_liar_can_stall_a_loop` shows one. It now starts at seed 3600, because the stall of its former range, seed 99, ends.
