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
