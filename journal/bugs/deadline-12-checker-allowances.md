# The checker excused misses that the product caused

An independent test of deadlines found four scheduling bugs. In each, `run` exited with 0 and blamed `slow_step`, although every step fitted.
The journal also named the 24 periods after each late hop, a weaker liar, and exemptions that were added after failures.

**Cause.** No record had a step's duration, so the checker used the time from the decision to the result, for all loops of the shard.

**Fix.** A replica records the duration of each step that ends too late (recording version 5). A miss is `slow_step` only if that loop's step
exceeded its documented time. A step that only waited is `overload`, and a violation unless the scenario's load or another loop's slow step
explains it. Earlier recordings and `unreplicated` runs have no durations, and keep the former attribution.

| Allowance | Verdict |
|---|---|
| 24 periods after a delay | **Narrowed.** They cover a long ballot and a catch-up, so they now end once all correct replicas have served 4 periods in a row |
| A late hop on a real machine | **Narrowed;** see below. In virtual time it counts only if the scenario injects it |
| The default run exceeds Δ in 5 to 15% of its loop periods | Unchanged. The verdict prints that share, and counts every miss |
| The liar whose costly lies cover 8 loops per shard and period | **Kept** in the default run and the benchmark, because a liar that is late on shared cores tests less. The performance page now names it. `ballot_traffic` and one test in `lies` count the bytes beside exactly that liar. All other tests have the full one |
| d919491: no feedback check for reused period numbers | **Kept.** The timeline has then moved back, which takes lost disks and wrong clocks, and a number names two periods |
| f2750fa: an actuator's timeline may lag by Δ | **Kept.** Δ includes the offset between ticks, which no exchange over the network can measure more exactly |
| f2750fa: a new actuator process skips a period that starts within Δ | **Kept.** Its first request needs a hop |
| f2750fa: an actuator's impaired or flooded link impairs its votes | **Kept.** The scenario injects that fault |
| c40f53b: a vote may precede its record | **Kept.** It is still checked when the record arrives. It is unverified only if the process ends first |
| 5a0b046: a load lasts until its steps can have finished | **Kept.** That time is the scenario's step time divided by the workers |
| b03e271: evidence against a replica that a wrong clock let vote twice | **Kept.** That evidence is true, and the scenario injects the wrong clock |
| The sweep of rejoins and the long SunSpec test do not run in CI | Unchanged, because each takes minutes. CI runs the sweep's extremes |

The verdicts to keep an allowance come from reading the code, not from runs without it.

**Tests.** `on_a_real_machine_only_a_step_that_exceeds_its_time_is_slow`, `on_a_real_machine_a_short_step_that_waits_without_a_load_is_a_violation`,
`a_late_hop_explains_its_own_periods_and_the_next_24_unless_all_replicas_serve_4`. In 24 runs on real processes, half of them with stalled cores, about 8,000
deadlines were missed, and none was reported as a violation.

**Still open.** After a recovery ballot the checker allows a step only the shorter time, even if the longer one is promised for a single inconsistent source.

**Cost.** One comparison per step, and 21 bytes per late step. On a host with too few cores for a user's steps, `run` can now exit with 1.

## Late hops of busy workers

**Cause.** A hop includes processing, and no record told a descheduled worker from a busy one.

**Fix.** A worker with busy polling records for how long it has served its lanes without a pause, if that exceeds Δ. Each poll counts as Δ at most, so that a stall of the host does not count as work. On a real
machine, a hop that would have been timely without that work of its two nodes excuses nothing: the miss is an `overload`, and a violation unless the scenario injects the load.

The first version did so with any polling. On two shared cores, the waits for a core then counted as work, and 3 of 5 default runs reported violations. The processor time of the thread was not used, because a hypervisor's pause can count as that.

**Tests.** `a_late_hop_of_a_busy_worker_excuses_no_miss_on_a_real_machine`, `a_hop_that_is_late_beyond_the_work_of_its_nodes_excuses_a_miss_on_a_real_machine`.

**Cost.** An addition per poll, and 9 bytes per block of an overloaded worker. `run` and `check` can now exit with 1 on a host that is too slow for its loops.

**Still open.** Workers that sleep or yield record nothing, so their own load still excuses a miss: `known_issue_a_late_hop_of_a_busy_worker_on_a_shared_core_excuses_a_miss`. One hop that is late for another reason still excuses up to 24 periods. That includes a wait for pieces of work that are each shorter than Δ.
