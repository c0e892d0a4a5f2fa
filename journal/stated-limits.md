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
| An actuator node can then apply a number twice | It needs a durable record ahead of each application. Waiting for one would turn a failed disk, or the end of an outage, into missed deadlines. The margin of 2 s covers a working disk, except just after an outage | `stated_limit_an_actuator_node_forgets_…` |
| Restarts beside a liar, or more restarts, lose steps | No disk write fits in a period, so the last steps are only in memory. One replica that remembers a step looks like a liar that invents it | `a_power_loss_resumes_from_the_newest_saved_checkpoint_and_is_reported` |
| The replicas' `CLOCK_BOOTTIME` does not stop | Replicas whose clocks stood still during a common pause see no pause. An actuator node that reports one looks like one with a false time. Synchronized clocks correct the offset | |
| A device call can be late | A host can stall between any check and the output instruction, and the program reads the same values as without the stall. Passing the deadline to a driver only moves that window | `an_application_that_a_stall_has_delayed_beyond_its_deadline_is_reported` |
| Two addresses of one device | Two devices with equal registers answer every read like one device | |
| A native controller is memory safe | It shares a process with the other loops' steps. A process per loop took 6.8 ms for 200 loops ([step-6](bugs/step-6-small-overrun.md)). A module has no such limit | |
| A native controller has no hidden input | Native code can read any value of its host, and no hash or trial run covers every path. A module imports only the pinned functions | |
| A clock that claims to be right is right | Hosts whose time service reports a false bound see exactly what they would after an outage of another length. The same holds for the clock of a host that runs `set-time`, or whose `dispatch` sets the time, except that a time below the loop's lower bound is refused | `error \in Errors` in `scripts/check-model` |

## Attempts to refute them

[Prototypes](last-steps-and-repeated-periods.md) were later tried against rule Y and repeated numbers. The limit of rule Y turned out to be a cost.

- **"A certificate could prove a stored timeline, so a liar could not claim one."** It proves that some state once existed, and so would end the claim at a true first start. But it
  arrives after the clock answers, and the blank replicas would have confirmed each other by then. That is the order which the start rule exists to prevent.
- **"Repeated numbers need three lost disks."** That is what the manual said. TLC showed that one lost disk is enough beside a liar: a third replica that has missed the last
  slots follows the two back. The manual now says so.
- **"A repeated epoch number cannot affect a loop's time."** It can: an operator's time that is still waiting names the epoch, and would count in the second one too. Offers are
  not affected, as TLC shows for any number of lost disks.

## Independent review

A model that wrote none of the arguments tried to refute each one. It ran real processes only for those on clocks, and read the others.

| Argument | Verdict |
|---|---|
| A clock that claims to be right | Refuted in part. `dispatch` set the time from a clock that claimed nothing, even below the lower bound, and offers ignored that bound. Both are [fixed](loop-time.md#the-independent-test), and the assumption now names `dispatch` |
| Stopped clocks of replicas | Was not stated. A pause of 5 s of all four, with stopped and unsynchronized clocks, prolonged a command by 5 s. Only the deleted witnesses could tell, so it is now an assumption. The design had not listed it |
| An actuator node applies a number twice | The limit stands, but "no disk write fits in a period" was no reason: a write can reserve periods ahead. It is a choice of deadlines over uniqueness past the fault limit, and the table now says so |
| Repeated period and epoch numbers | Holds for two lost disks beside a liar. For one it shows only that this design repeats numbers, and not that every design must. That is still two faults |
| Rule Y | Holds. The 3 savers and the 3 signers share 2 replicas, of which only one restarts or lies |
| Steps that restarts lose | Had no argument; it now has one |
| Two addresses of one device | Holds for reads. A write would tell them apart, but is no safe probe |
| Native controllers | These are costs and not impossibilities; modules remove both limits |
| Successive liars, the stall beside a liar, false claims, late device calls | Not refuted |

The 28 safety issues of the former README were checked by the names of their tests, without removing the fixes; [safety-issues](safety-issues.md) does that. Of those that `docs/promises.md` does not state:

- Four reports were still in `docs/known-issues.md`: the checker's excuse of own load in a deployment, the gap that `save-recording` misses, slight loss in `--safe-to-stop`, and `preflight`.
- A slow table delays a trip only with a native controller. That is a known issue with an expected failure.
- The droop during the ramp is a tested setting. `known_issue_the_droop_keeps_the_enter_service_ramp` still expects its default to fail, although no known issue lists it.
- The others have a test of the rule that replaced their mechanism.
