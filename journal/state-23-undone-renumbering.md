# A device node refused the undo of a renumbering (partly open)

An independent follow-up test found it. After the documented undo, a node that opens devices by number exited with 2.
With an empty disk it accepts moved numbers.

**Cause.** The node knew only its last number.

**Fix.** It keeps, for each number, a hash of the executable, its `device` table, the sites and the `carry_over` keys in
`first_loop_runs`, and accepts a return to exactly those. The empty disk stays open: the node has the same inputs as at
a first installation, which must start.

**Test.** `devices_that_are_opened_by_number_refuse_other_numbers_until_those_are_confirmed`.

**Cost.** Such a node hashes its executable at the start.
