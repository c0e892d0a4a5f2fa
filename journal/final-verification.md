# The checks after the last bug fixes

The last change to the nodes is 8502bd0. The cases are the independent tests' scripts, adapted to the new formats, and the variants that their reports describe.
Unless a row says otherwise, other tests loaded the host.

| Check | Commit | Result |
|---|---|---|
| 324 cases of all groups but `deadline` | bd8b9d2 | 315 hold, and all 324 controls. trip-20 and gateway-11 are open. gateway-14 [failed once](bugs/gateway-14-stale-setpoint.md). Six more failed, five of them in their setup, at a load of up to 300 |
| The 159 cases of `state`, `step`, `gateway` and trip-17, which include those seven | 8502bd0 | All hold but gateway-11 |
| 12 cases of `deadline`, on an almost idle host | 8502bd0 | 9 hold. deadline-9 in an actuator node, deadline-10 and deadline-11 fail |
| Upgrade from 0.3.0, restore, rollback and a second upgrade | 8502bd0 | Commands, trips and recordings survive |
| Recorded load: 456 faults, 434,677 applications, 7,666 confirmed loop commands | 8502bd0 | No lost command and no wrong setpoint; see below. All 80 misses within the fault limit were beside a host stall or a late hop |
| Campaign, 200 scenarios of each of 21 families | 1411aea | No failure |
| Exhaustive search, 2 ballots | 1411aea | No failure |
| Swarm, 99,225 schedules | 1411aea | 2 failures; see below |
| `scripts/check-model` | 80da62e | It passes. After [protocol-34](bugs/protocol-34-stall-beside-two-proposers.md) changed the model, only its smaller instances were run |

The mutations were only applied, apart from those of the changed rules.

## The load checker's three reports

It first reported a command in force before its activation in 3 of 12 runs. Each time, a first attempt took effect in its activation period, all replicas then crashed before they
had saved it, and `dispatch` repeated it. The checker had kept only the saved attempt. With the earlier attempts from the replicas' logs, the same three records pass.

## The swarm's two failures

Both also occur at 80da62e. Each has an expected failure in `crates/verification/tests/swarm.rs`, and the swarm's limits are unchanged.

- `moving-partition`, seed 621: a new epoch dropped a decided slot that had no certificate and was never applied. One replica was cut off, one had restarted, and one had missed the
  slot. That is the known loss of uncertified steps, which the swarm allows only beside a replica that is down.
- `wide-async`, seed 4: a loop missed 12 periods, where the scenario allows 11. It passes at f191e5d. The cause was not traced.

# The checks of version 0.5.0

All ran in the dev profile, so with overflow checks. No failure was a wrong setpoint, or a lost command or trip. The rule for an overloaded worker changed between 87ffbafe and bad1f954.

| Check | Commit | Size | Failures |
|---|---|---|---|
| Campaign, from seed 100,000 | 87ffbafe, with the stop time of a stalled process | 2,700: 100 of each of 27 families | 2 |
| Campaign, from seed 110,000, ended early | 40e731a1 | 440, of 11 families | 1 |
| Campaign, from seed 120,000 | bad1f954 | 744 | 1 |
| Campaign, from seed 130,000 | e1fbfcee | 2,460 | 4 |
| Campaign, from seed 140,000 | b24eac95 | 744 | 0 |
| Swarm, from seed 200,000 | 87ffbafe | 38,490 schedules | 2 |
| Swarm, from seed 400,000 | bad1f954 | 11,556 | 0 |
| Swarm, from seed 500,000 | e1fbfcee | 38,520 | 0 |
| Swarm, from seed 600,000 | b24eac95 | 11,556 | 0 |
| Command, pair and network campaigns, from seed 1,000 | a7b30af2 | 100, 200 and 100 seeds | 0 |
| The same, from seed 2,000 | e1fbfcee | 50, 100 and 50 seeds | 0 |
| `explore --ballot-count 1 --input-count 4` | 87ffbafe | 7,334 states | 0 |
| `explore --ballot-count 1`, as in `cargo test` | b24eac95 | | 0 |
| `explore --ballot-count 2` | bad1f954 | Ended after 8 minutes of processor time | **No result** |
| `scripts/check-model` | 87ffbafe | 24 instances without an error, and 44 expected violations | 0 |
| All mutations | 87ffbafe | 378 | [10, which are all caught now](mutation-coverage.md#the-full-run-at-87ffbafe) |
| The mutations with pinned schedules | bad1f954 | 55 | 2: one of those ten, and one that has a new seed |
| New mutations | 87ffbafe to e1fbfcee | 15 | 0 |

The last three campaigns have fewer seeds of `stalls`, `large-shard` and `largest-shard`: 8, 20 and 8. The mutations with scripted tests did not run again after 87ffbafe.

## The campaign's failures

`stalls` 100057 was a stall that [outlasted its fault](changes-in-the-checker.md#a-stop-during-an-injected-stall), and passes now. The other seven, and the three that were known, miss deadlines
within the fault limit, in recovery ballots. They are known issues, and the new rule for overloads ends none of them.

| Family and seed | Loops, shards and workers | Receive offload | Misses at 87ffbafe | Misses after the new rule |
|---|---|---|---|---|
| `single-fault` 130024 | 64, 2, 1 | Yes | 27 | 27 |
| `failing-steps` 130045 | 64, 2, 1 | Yes | 6 | 6 |
| `budget-flood` 130090 | 64, 2, 1 | No | 39 | 39 |
| `selective-liar` 120027 | 16, 2, 1 | No | 3 | 3 |
| `selective-liar` 100007 | 64, 1, 2 | No | 95 | 86 |
| `selective-liar` 110014 | 64, 1, 2 | No | 100 | **205** |
| `selective-liar` 130095 | 64, 1, 2 | No | 1 | 1 |
| `selective-liar` 106, `moving-fault` 151, `all-changes` 1115 | One worker, several shards | No | 2, 660, 1 | 3, 544, 1 |

Seed 100007 misses nothing with receive offload or with the optimistic costs, and 71 deadlines with 4 workers.

## The swarm's failures

`moving-partition` 200310 and `moving-links` 200314 each lose one decided slot without a certificate, by rule Y. One replica has restarted, one has missed the slot, and one is cut off, in the second
case only by failed one-way links. That is a [stated limit](stated-limits.md).

The known failure `timeline-async` 1058 is now traced. Three replicas restart with clocks 114 s ahead, and the only established one then crashes. They move 135 periods later, which fits the
8 requests for which its last answer counts, and only then can start an epoch. The scenario allows 150 periods.

## A false violation of promise 2

One benchmark of 2,000 loops on an overloaded host reported 135 violations, the first "a new epoch starts from a state that the loop never had". Its output was not kept.
`simulate` gave the same report for two correct replicas that restart every 180 ms while no vote reaches the actuator node. The checker keeps 8 epochs, and examines an origin at the first
application or at slot 64. Without either, it did so only after it had dropped the previous epoch. It now does so before. That fits the benchmark, but does not prove that its cause was the same.
