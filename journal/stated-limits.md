# Why each stated limit remains one

`docs/promises.md` states some behaviour as an assumption, or as a result past the fault limit. Each was a known issue. For most, there are two executions that a
correct node cannot tell apart, and that need opposite results. No rule can then remove the limit; it can only choose which execution suffers.

| Limit | Argument | Test |
|---|---|---|
| A liar counts until 80 periods after its repair | Two correct replicas on slow links report a genuine frame, or two successive liars send the same messages. The receiver must accept the first. Evidence lives 40 periods, and a datagram can take another 40 | `stated_limit_the_votes_of_successive_liars_add_up_within_their_lifetime` |
| A restart beside a liar can stall | Replica A reports a commit whose frame B never received, and a third has restarted. Either A is correct and the fourth lies, or A lies and the fourth is cut off. Accepting can forge a reading, and discarding can lose a step. Signed sensor frames would separate the two, for one signature per period on each sensor node | `stated_limit_a_restart_beside_a_liar_can_stall_a_loop` |
| Rule Y drops uncertified steps; seed 621 of `moving-partition` is one case | The same two executions, with a silent fourth replica. Waiting would need an operator at an unattended site. A command is confirmed only once 3 replicas have saved a certificate with it. Two of them are correct, one of those signs any new epoch, and no signer goes behind its own certificate | `stated_limit_a_restart_beside_a_partition_loses_an_uncertified_slot`; `NoLostCertificate` in `Protocol.tla`; the swarm's durability check; `rule_y_drops_no_confirmed_command_or_trip` |
| A false claim of a state or a timeline delays a start | Three replicas without state see the same whether the fourth lies, or holds the only copy behind a slow link. Starting would discard a confirmed trip in the second case. All three have yet to rejoin, so they count as faulty | `stated_limit_a_false_claim_of_a_state_delays_the_first_start_of_a_site`; `blank_replicas_start_a_timeline_once_no_stored_one_answers_or_their_clocks_are_synchronized` |
| Period and epoch numbers can repeat after lost disks | Two replicas without disks, a liar and a cut-off fourth look exactly like a first start, which must need no command. So no number is safe to choose. A random part in every epoch's name would keep the votes apart, but changes every signed statement. TLC finds no repetition with a liar or a lost disk alone, under any boots and clocks, so that redesign was not needed | `stated_limit_a_new_epoch_on_a_lost_timeline_can_get_the_number_of_the_old_one`; `NoRepeatedNumber` in `Timeline.tla` |
| An actuator node can then apply a number twice | It needs a durable record of each application, and no disk write fits in a period. The margin of 2 s covers a working disk, except just after an outage | `stated_limit_an_actuator_node_forgets_…` |
| A device call can be late | A host can stall between any check and the output instruction, and the program reads the same values as without the stall. Passing the deadline to a driver only moves that window | `an_application_that_a_stall_has_delayed_beyond_its_deadline_is_reported` |
| Two addresses of one device | Two devices with equal registers answer every read like one device | |
| A native controller is memory safe | It shares a process with the other loops' steps. A process per loop took 6.8 ms for 200 loops ([step-6](bugs/step-6-small-overrun.md)). A module has no such limit | |
| A native controller has no hidden input | Native code can read any value of its host, and no hash or trial run covers every path. A module imports only the pinned functions | |
| A clock that claims to be right is right | Hosts whose time service reports a false bound see exactly what they would after an outage of another length. The same holds for an operator's clock, except that a time below the loop's lower bound is refused | `error \in Errors` in `scripts/check-model` |

## Attempts to refute them

- **"A certificate could prove a stored timeline, so a liar could not claim one."** It proves that some state once existed, and so would end the claim at a true first start. But it
  arrives after the clock answers, and the blank replicas would have confirmed each other by then. That is the order which the start rule exists to prevent.
- **"Repeated numbers need three lost disks."** That is what the manual said. TLC showed that one lost disk is enough beside a liar: a third replica that has missed the last
  slots follows the two back. The manual now says so.
- **"A repeated epoch number cannot affect a loop's time."** It can: an operator's time that is still waiting names the epoch, and would count in the second one too. Offers are
  not affected, as TLC shows for any number of lost disks.
