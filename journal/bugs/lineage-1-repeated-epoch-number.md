# A repeated epoch number let one intact disk undo a confirmed command

An independent test of 9714d959 found it, in 4 of 4 runs. cd37a280 has it too, and df59ef49 did not show it. Hosts without a hardware clock resume from the saved period. One boot was saved by a single replica, and the next, without that replica,
gave its epoch the same number and confirmed a command. In the third boot the higher slot of the abandoned run won.

**Cause.** The [lineage](../abandoned-timelines.md) was compared only across epochs. Two peers that reported one number also counted as two holders of one history.

**Fix.** A replica judges a state instead of an epoch number. An offer must list its last version or that of a witness, in any epoch. Two peers count only if both are ahead and propose that very state.
A replica also does not follow a restarted peer to such a state: the first half alone would leave a peer with an empty disk as the second proposer.

**Test.** `an_abandoned_state_with_the_same_epoch_number_replaces_no_command`, `no_reboot_loses_a_confirmed_command_after_a_repeated_epoch_number`, and two seeded bugs in `scripts/check-model`. `Lineage.tla` had assumed unique numbers.

**Cost.** If one disk is over 8 commands ahead of all others present, the loop now waits for the fourth replica within an epoch too, and three old disks prevail over it.
A replica that has kept its log and is deadlocked still follows two peers in its own epoch without the comparison, because their state need not be certified.
