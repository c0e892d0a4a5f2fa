# A device node refused the undo of a renumbering (partly open)

An independent follow-up test found it. After the documented undo, a node that opens devices by number exited with 2.
With an empty disk it accepted moved numbers.

**Cause.** The node knew only its last number, and only from its disk.

**Fix.** It keeps, for each number, a hash of the executable, its `device` table, the sites and the `carry_over` keys in
`first_loop_runs`, and accepts a return to exactly those. The replicas keep each site's former number, and a node with
an empty disk takes one that 2 of them report.

It stays open if they do not answer within a second. The node then has the same inputs as at a first installation, and
waiting for the replicas would leave its devices without safe setpoints.

**Test.** `devices_that_are_opened_by_number_refuse_other_numbers_until_those_are_confirmed`,
`a_device_node_with_an_empty_disk_learns_of_moved_numbers_from_the_replicas`.

**Cost.** Such a node hashes its executable at the start, and its first start takes a second longer while a replica is
silent or two are down. The replacement of its host needs the `carry_over` line of the last move again.
