# A certificate of an abandoned timeline undid a later trip

An independent test of cd37a280 found it. One replica kept a certificate from a timeline that had been ahead. After the next power loss, all four started from it, without a trip that had been confirmed since.

**Cause.** Its epoch number outranked every later one. The replica never gave it up, because that needed a peer's checkpoint with a later period. After a power loss, one offer of it moved the others' timelines past it.

**Fix.** A replica gives up such an epoch once all 3 peers keep signing checkpoints of an earlier one. A replica with a stored timeline waits before an offer moves it, so three that agree start an epoch first, and
offers of the future are no candidates. A replica keeps a backup of a command or trip that it gives up. [A later rule](reboots-1-two-replicas.md) has replaced the wait.

**Test.** `a_replica_gives_up_a_later_epoch_only_while_all_peers_keep_running_an_earlier_one`, `a_replica_keeps_a_backup_of_the_trip_that_three_old_disks_lack`.

**Cost.** A start that needs the replica with the later certificate takes 48 or 144 periods longer.
