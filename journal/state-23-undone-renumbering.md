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

A replica takes the former numbers from its own file and its imports, but not from its peers. So it stays open if three
replicas have had new disks since the move. Passing the numbers between replicas has not been tried.

**Test.** `known_issue_replicas_with_new_disks_do_not_know_that_loop_numbers_have_moved`,
`a_new_host_takes_the_former_loop_numbers_from_its_imports`,
`devices_that_are_opened_by_number_refuse_other_numbers_until_those_are_confirmed`,
`a_device_node_with_an_empty_disk_learns_of_moved_numbers_from_the_replicas`,
`a_device_node_with_an_empty_disk_that_starts_before_the_replicas_applies_nothing_under_moved_numbers`,
`replicas_that_still_run_with_the_former_numbers_do_not_confirm_the_new_ones`.

**Cost.** Such a node hashes its executable at the start, and its first start takes a second longer while a replica is
silent. At that start it needs the management port of 3 replicas, and connects up to 70 ms after they run. The replacement of its host needs the `carry_over` line of the last move again.
