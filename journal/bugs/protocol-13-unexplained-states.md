# A marked state and a lost command that had not been tested as a whole

The project's own records named both. An independent test of the data path showed neither with about 5 million lies of one liar.

**The lost command.** The sequence of [durability](../durability.md) now runs on three real state machines beside a scripted liar, in
`later_state_bases::a_liar_cannot_make_a_restarted_replica_give_up_a_certified_command`. It holds. With the old rule for the base, which is the mutation
`later-state-base-of-voucher-trusted`, it fails. No code changed.

**The marked state** of [the audit](../audit-stalls.md) takes two replicas with the same mark. A correct replica signs only a state that it has computed, one with a
certificate, or one that 2 peers propose. That run had corrupted a second replica while a stall kept the first from repairing itself, and a stalled replica signs its idle
state. `rejoin::a_new_epoch_starts_from_a_corrupted_state_only_if_two_replicas_have_it` reproduces that in the simulator: two replicas with the same corruption certify
it, and one alone never does. Those are two liars, which the promises exclude. The audit's own messages were not captured.

**Cost.** None, as nothing was changed.
