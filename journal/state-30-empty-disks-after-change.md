# Replicas with empty disks could not use a state from before a change (partly open)

An independent test of the operator's tools found it. With three empty disks and new keys or a new period, the loop
started from its initial state. With two, and a third replica down, it stalled, and `status` accused the holder.

**Cause.** A replica knew earlier layouts only from its own disk.

**Fix.** A replica that lacks a certificate asks its peers for the periods and `carry_over` keys of their earlier
layouts. It need not trust the period: the present replicas' signatures cover the state's binding, which confirms it.
That fixes new periods and loop numbers. A certificate of unknown settings no longer counts as an invalid message.

New keys stay open. Three new hosts cannot tell a true state under revoked keys from one that the fourth has forged with
them, so listing former keys in the configuration would let one liar cause a wrong setpoint. A changed controller stays
open too: a peer that may name any fingerprint can make any binding match. A changed placement gives the signatures
other positions. Refusing on one peer's word would let it block a first start.

**Test.** `a_replica_with_an_empty_disk_converts_a_state_as_the_peer_that_reports_the_change`,
`a_command_outlasts_a_new_period_beside_two_empty_disks_and_a_replica_that_is_down`.

**Cost.** One management request per peer at a start with an empty disk. A faulty peer can choose among the
configuration's `carry_over` lines that keep the commands.
