# What independent tests found in the fixes after cd37a280

**Problem.** In the previous round, 22 of 28 later finds were regressions. So each group's fixes went to a test that had not written them, on real nodes, and each find was also run on cd37a280.
All tests and fixes were made by models.

| Test | Part | Finds | Regressions | Open |
|---|---|---|---|---|
| `mixed` | cd37a280: a liar during changes, step processes | 11 | | 2, 4, 8, and a part of 9 |
| `shards` | cd37a280: commands with several shards, with a recorded load | 13 | | 7, 10 |
| `upgrades` | cd37a280: upgrades, backups and replacements with several sites | 13 | | 5, and a part of 6 |
| `order` | The fixes of commands and of applied trips, with a recorded load | 5 | 1 | Parts of 2 to 5 |
| `bridge` | The gateways' fixes | 11 | 8 | Parts of 1, 5, 6 and 7 |
| `edits` | The fixes of changes and parameters | 11 | 4 | 4, 10, and parts of 6 and 7 |
| `channel` | The fixes of the management channel and the reports | 5 | 2 | None |
| `reboots` | The timeline's fixes | 4 | 1 | 3, and parts of 1 and 4 |

So 16 of the 36 finds in the fixes were regressions, and the script of each now passes. Half were in the gateways, whose simulation holds only the behaviours that somebody has thought of.
The repairs of those finds have had almost no independent test, and those of reboots-1 and reboots-4 none.

## What is not shown

- Many new tests were not run against the code without their fix. For those, only the script shows the bug on cd37a280.
- `Timeline.tla` has not been extended for [abandoned timelines](abandoned-timelines.md), and the reboot campaign is no test of the project yet.
- The scripts of programs-9, record-7, changes-15 and k8 did not always show their bugs on cd37a280, so their passes prove little.
- The script of record-2 once ended with "the loops have not resumed" 20 s after a restart of all replicas, at a load average of 70 and with one shared core. Its logs were not kept, and 19 further runs passed.
- Three scripts were adapted, since the fix refuses their setup or ends it otherwise: those of k12, shards-2 and edits-5. Each was reviewed by someone other than its adapter.
- The expected failures of k47 and k50 stopped showing with their seeds, and were pinned to other seeds that show them.

## Tests that became looser

| Test | Change |
|---|---|
| `a_failed_replacement_keeps_the_old_key_and_can_be_repeated` | Its obstacle is a concurrent edit, and no longer a failed write |
| `test_loop_changes.py` | It no longer asserts the reason of a restart for a changed address, which is now refused |
| `tests/load/commands.py` | The pending command of a killed client counts as a timed one, for which a loop without the time gets no command, as documented |
| `test_known_issues.py` | An error of a script fails only if all three attempts have it, so that a race cannot fail by chance |

## The changes after df59ef49

| Test | Part | Finds | Regressions | Open |
|---|---|---|---|---|
| `lineage` | Epochs after reboots and the kept trips, with a recorded load through 37 power losses | 6 | 5 | 3 |
| `stopped` | `apply` on stopped nodes, removed sites, upgrades and the start of modules | 10 | 6 | Parts of 2 and 8 |
| `timing` | The rules for overload and stalls, for 20 minutes and without a liar of its own | 3 | 2 | 3 |

The repairs of these finds, and the timing changes after 84856321, have had no independent test. Nor has anyone else reviewed these changes of tests:

- With the simulator's measured costs, eight more cases are expected failures, and two seeds of the loaded large shards no longer run. See [bounded-backlog](bounded-backlog.md).
- `wait_for_rejoin` compares a replica's file with a peer's once the operator's has a `settled_generation`.
- `a_restarted_actuator_node_does_not_hide_what_the_replicas_saved_before` repeats its setup if a stall of the host has caused an incident.
