# A replica without a commit blocked an epoch that its two correct peers proposed

The swarm found it in `clock-byzantine` 700948, which missed 245 periods and resumed only with the liar's help. It is a part of what [protocol-6](protocol-6-stall-after-pause.md) left open beside a liar.

**Cause.** One replica had committed a frame that the source had sent only to it and to the replica that then restarted. Both proposed the state after that frame. The third could not verify it,
and followed 2 peers only by rule Y, which a liar prevents by claiming to remember its votes.

**Fix.** After 80 periods of attempts, a replica without a commit in its open slot signs what 2 peers propose, if that is another state from its last decided slot, and all three have certified that slot.
One of the two is correct and has then computed the state, so nothing is forged, and the replica gives up no vote.

**The first version was too wide.** It required only that both bases include the last decided slot. An independent review showed that the correct peer may then be proposing a certificate, by rule Y or after a restart.
It ran three state machines that exchange only reports, on each of the 64 sets of links between them, beside a liar that claims a restart. No replica restarted in these rows:

| Sets of links on which 2 correct replicas sign | Without the rule | First version | Now |
|---|---|---|---|
| A false certificate with an earlier liar's signature, beside one commit | 16 | 34 | 16 |
| A state without a slot that 2 of them have committed | 16 | 22 | 16 |

In the first version, one link that failed in one direction sufficed for each. Without an earlier liar's signature, no version signed a forged state. In all 10,240 runs, with and without a restart,
the present rule has the same such signatures as no rule.

**Tests.** `swarm::a_replica_without_a_commit_joins_two_peers_that_carry_one`, five tests in `epochs.rs` with six mutations, and two seeded bugs of `model/Protocol.tla`. The model has the first version, which allows
more than the code, and no false certificates. TLC found no error for 1 slot and a restart, for 2 slots, and for 1 slot and a recovery ballot.

**Cost.** None outside such a stall. Seed 700948 now misses 130 periods.

**What remains.** The loop still stalls until the liar is stopped if only its holder can verify the commit, if the holder has decided it, or if the slot before it is uncertified. In the first 9,500 schedules of
`leader-restart-byzantine`, such stalls fell from 8 to 7, and to 4 with the first version. `known_issue_a_restart_beside_a_liar_can_stall_a_loop` shows one.
