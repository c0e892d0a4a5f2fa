# A device node refused the undo of a renumbering (partly open)

An independent follow-up test found it. After the documented undo, a node that opens devices by number exited with 2.
With an empty disk it accepted moved numbers.

**Cause.** The node knew only its last number, and only from its disk.

**Fix.** It keeps, for each number, a hash of the executable, its `device` table, the sites and the `carry_over` keys in
`first_loop_runs`, and accepts a return to exactly those. The replicas keep each site's former number, and a node with
an empty disk takes one that 2 of them report.

If they do not answer at the start, the node has the same inputs as at a first installation. Waiting would leave its
devices without safe setpoints, so it runs with its links disconnected and keeps asking. It then connects them, or exits
with 2. Meanwhile `first_loop` marks the number as unconfirmed, so that a restart asks again. An independent test had
the numbers confirmed by replicas that still ran the former configuration, so one with another number now reports that.

Replicas with new disks forgot the former numbers one by one. A starting replica now asks its peers for those that it lacks, and saves
a number that 2 replicas of the site report. Only a peer that runs with the same sites answers, so a replica that precedes the others in a
change keeps asking. One liar can neither add a number nor outvote the two others.

**Open.** Three disks that are lost at once, or two beside a liar, leave one report. Accepting a single report was tried: the expected
failure then passes, and the test with a liar fails, because its numbers spread. No rule covers both: if the one replica with a disk is the
liar, nothing else knows of the move. Signed reports that the replicas store for each other would help if it is correct, and were not tried.

**Test.** `known_issue_replicas_with_new_disks_do_not_know_that_loop_numbers_have_moved`,
`replicas_that_get_new_disks_in_turn_keep_the_former_loop_numbers_beside_a_liar`,
`a_replica_with_a_new_disk_takes_the_former_loop_numbers_from_peers_that_restart_after_it`,
`a_new_host_takes_the_former_loop_numbers_from_its_imports`,
`devices_that_are_opened_by_number_refuse_other_numbers_until_those_are_confirmed`,
`a_device_node_with_an_empty_disk_learns_of_moved_numbers_from_the_replicas`,
`a_device_node_with_an_empty_disk_that_starts_before_the_replicas_applies_nothing_under_moved_numbers`,
`replicas_that_still_run_with_the_former_numbers_do_not_confirm_the_new_ones`.

**Cost.** Such a node hashes its executable at the start, and its first start takes a second longer while a replica is
silent. At that start it needs the management port of 3 replicas, and connects up to 70 ms after they run. The replacement of its host needs the `carry_over` line of the last move again.
A starting replica sends one request to each peer, and repeats them, at last every 5 s, while one is silent or reports a number alone.
