# Audit of the data path

An auditor who wrote none of the code checked what changed after `64de24e`: hashing on demand, votes by mask, references in recovery ballots, rule L,
standby copies, outputs that are signed before their decision, the project's own Ed25519 verification and SHA-256 lanes, and records as runs.

## Findings

All came from reading the code or from a scenario in `simulate`. The daemons showed none of them.

| Finding | Outcome |
|---|---|
| **Rule L could lose a confirmed command.** A lagging replica repeated the base that a peer claimed for its later state. A restarted replica protects its certificate only by the bases of two proposals, so one liar could have it sign an older state while the fourth replica was down | The base is now the last computed slot whose checkpoint another peer reports. Comparing it with the number of computed slots would not do, because slots without frames cost a liar nothing. `later_state_bases` fails on the old code with the liar's base of 1,000 |
| The visit log lacked a step's priority, by which rule L recognizes its results, and the readings of a step that timed out. The two copies could then diverge in every correct replica | The whole header is logged. It never showed on daemons, probably because a replay reuses the job that it has just claimed |
| A lag of 12 periods, a restart on an intact disk and a crash stalled a loop for good. Installing the restarted replica's certificate made the lagging one drop frames that it held | An installation no longer moves the retained periods. `outages` has the case |

## Method

The harness of [audit-timeline](audit-timeline.md) ran 7 deployments at once, with debug assertions and 2 or 3 workers per replica. Six had 2 sites of 16 loops and
**a period of 24 ms**, and one a shard of 144 loops and **48 ms**. The load average was 17 to 65 on 32 cores. The checker reads only a proxy's capture of the frames and votes,
the devices' logs of their calls, and what `dispatch` printed. The scripts are not in the repository. These faults are new:

- **A liar.** The proxy alters a replica's messages, signatures and clock messages at random, differently for each peer, adds well-formed false votes and references, and seals
  them with the link key. The replica also computes a marked, wrong state.
- **Devices.** A source sends each replica another reading. One site sends altered frames and clock messages.
- **Stalls.** One or two worker threads sleep for up to 1.5 s at a random clock reading, also under a shard's lock.
- **Past the limit.** A lag, a restart and a crash; one, two and four restarts beside a liar; a liar with stalls, inconsistent sources and loss everywhere.

Beside the earlier checks, an applied reading must be in a captured frame, no applied state may carry the liar's mark, a restart may lose only the steps that
`docs/promises.md` allows, every loop must resume within 250 periods while the fourth replica stays faulty, and no node may panic or report a divergence.

At `01d8786` it found **no violation** in 80 phases, 1,625,148 votes, 393,458 applications, 299 confirmed commands and 5,779 stalls. It counted 114,735 misses, 2 of them among the 264,176 deadlines
within the fault limit; two earlier runs had 27 and 3. The longest rejoin took 10 periods, and the longest recovery 100. The campaign passed 840 scenarios from seed 700,000.

The harness fails on each of four planted faults: a quorum of one vote, no rule L, a standby that ignores commands, and a verifier that accepts a response plus the group order.
Its first version missed the last of these. It also reported 17 late applications, because it stalled actuator threads between their last clock reading and the device call. No
program can notice that, so it now stalls device nodes only before a reading.

| Also checked | Result |
|---|---|
| Daemons of `8c329d3`, `27da34a` and `64de24e` with two confirmed commands, upgraded as the changelog says and restarted again | The commands stay in force, and the power reaches them |
| Their incidents and simulations | `check` finds no violation, every exported field equals the old binary's, and `replay` reproduces as many steps as `64de24e` does. For `8c329d3` that is 0 of about 130 and 9 of 152, because the controller has changed |
| The Python devices of today and of `27da34a` | They pass their tests, except the one of the timeline that follows an actuator, which the changelog removes |
| Ed25519 with tables against AWS-LC: 96 keys, 42 with a component of small order; commitments that are not canonical or of small order; responses at and past the group order | Equal verdicts on 122,880 signatures. The portable path, under Valgrind, agrees on 17,920 |
| SHA-256 of several messages against `sha2` | About 490,000 equal digests |

`test_a_rust_device_gets_its_settings_and_reports_errors` failed once at a load average near 60, and passed 5 times afterwards. The cause was not established.

## Review of changed tests

| Change | Verdict | Journal |
|---|---|---|
| The equivocating liar sends its costly lies to only 8 loops per period, the quiet one sends no extra readings, and `false_output` sends fewer copies | **Weaker** for every test of over 8 loops, among them `the_most_loaded_large_shards_miss_nothing`. With all lies in all loops, the campaign's tests and the simulation tests still pass, except two that count traffic: the liar's own messages, and in `ballot_traffic` a correct replica's 572 bytes per loop against a limit of 500 | [liar](liar.md) |
| The campaign limits the variants of one of several liars, after seed 2250 failed | **Weaker.** The limit is the promise's definition of a flood, and a new test runs that seed at it | [campaign](campaign.md) |
| The checker counts a vote as unverified if its replica's process ends before recording it | **Weaker** for real processes and stalled workers, whose records can now trail their votes | [stalls](stalls.md) |
| The memory limits per loop are 4,500 bytes higher | **Weaker**, by the frames of rule L. The test builds one copy of the state | [later-states](later-states.md) |
| The run on 2 cores accepts any polling but `busy`; `twenty_sites_give_one_row` is gone | Slightly weaker; a test of the plan asserts each choice | [hosting](hosting.md) |
| `a_move_back_across_a_tick_signals_no_miss_for_an_applied_period`, `a_restarted_replica_sends_no_vote_before_it_has_caught_up`, `a_sole_worker_misses_about_its_stalled_share_beside_a_liar` | As strict: each still requires an exact value or the same maximum | Yes |
| Protocol tests whose peers now observe other values, the fixture's expansion of references, and the comparisons of digests | As strict; no assertion changed | Yes |
| The swarm allows evidence against a replica that a wrong clock has let observe twice, after `clock-async` 60033 failed | **Weaker**, but the old check was wrong: the swarm allowed that vote | [campaign](campaign.md) |
| Many pinned seeds were replaced | 5 of the 58 mutations tried survived their new seeds, probably because the replicas have since begun to sign in turn. They are pinned again and caught | Only here |
| `frames_are_retained_after_the_last_decision_and_around_a_late_opening` runs 20 periods longer | Stricter | Only here |

## Not covered

- Deadlines at 2 ms, release builds, separate machines and power loss. Within the fault limit the harness allows 5 misses in a row and 2% in all.
- Early votes, slow or failing steps, floods and more than 4 replicas on daemons.
- A liar that steers an epoch on daemons. The random one did not find the first finding, and neither the swarm nor the TLA+ model requires that a new epoch include its signers' certificates.
- The compressor, the launcher and the restructured tools were run but not read.
