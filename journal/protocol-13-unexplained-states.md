# A marked state and a lost command that had not been tested as a whole

The project's own records named both. An independent test of the data path showed neither with about 5 million lies of one liar.

**The lost command.** The sequence of [durability](durability.md) now runs on three real state machines beside a scripted liar, in
`later_state_bases::a_liar_cannot_make_a_restarted_replica_give_up_a_certified_command`. It holds. With the old rule for the base, which is the mutation
`later-state-base-of-voucher-trusted`, it fails. No code changed.

**The marked state** of [the audit](audit-stalls.md) was not reproduced. By the rules, a correct replica signs only a state that it has computed, one with a
certificate, or one that 2 peers propose. The last two need two replicas with the same mark, and that run had corrupted a second replica while a stall kept the first
from repairing itself. A stalled replica signs its idle state, so those two could certify it. This remains an inference, because the messages were not captured.
