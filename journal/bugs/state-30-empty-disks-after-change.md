# Replicas with empty disks could not use a state from before a change

An independent test of the operator's tools found it. With three empty disks and new keys or a new period, the loop
started from its initial state. With two, and a third replica down, it stalled, and `status` accused the holder.

**Cause.** A replica knew earlier layouts only from its own disk.

**Fix.** A replica that lacks a certificate asks its peers for the periods and `carry_over` keys of their earlier
layouts. It need not trust the period: the present replicas' signatures cover the state's binding, which confirms it.
That fixes new periods and loop numbers. A certificate of unknown settings no longer counts as an invalid message.

A state under other keys, another controller or another placement cannot be taken from one peer. Three new hosts cannot
tell a true state under revoked keys from one that the fourth has forged with them, and a peer that may name any
fingerprint can make any binding match. So the loop waits for an import instead. A replica without a state asks each
peer which loops it has stored, and does not propose the initial state while one names the loop, or before each has
answered or failed to. The claim stays when its peer stops, so that a stall of that peer does not release the loop.
A replica whose file shows that the loop has just been added does not wait.

Three empty replicas that start while the fourth is down have the inputs of a first installation, with or without a
change. They start from the initial state, as the promise for lost disks allows.

**Test.** `a_replica_with_an_empty_disk_converts_a_state_as_the_peer_that_reports_the_change`,
`a_command_outlasts_a_new_period_beside_two_empty_disks_and_a_replica_that_is_down`,
`three_new_hosts_wait_for_the_import_of_the_state_that_the_fourth_has`,
`three_new_hosts_start_from_the_initial_state_once_the_fourth_has_deleted_its_own`,
`the_claim_of_one_replica_does_not_delay_an_added_loop`, and for the cost the expected failure
`known_issue_a_false_claim_of_a_state_delays_the_first_start_of_a_site`.

**Cost.** Management requests to each peer at a start with an empty disk. A faulty peer can choose among the
configuration's `carry_over` lines that keep the commands. With a false claim it can delay a loop that no correct replica
has a state of, as at a site's first start, until the operator stops it and restarts the others; the log names it. Beside a silent
peer such a loop starts up to 1 s later.
