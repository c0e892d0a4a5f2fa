# Fair queueing in place of budgets

## Problem

The budgets of `link-budget.md` were token buckets with tuned rates and bursts. A link over its budget was not read, even by an idle worker. One liar
could make a correct replica exceed its peers' budget for it, which cost 38.5% of the deadlines. Twenty times larger bursts removed most of
those misses, so the workers had the time. The signing budget and the status buffer had the same flaw: a constant that a liar could make a correct replica exceed.

## Design

| Subject | Before | Now |
|---|---|---|
| A replica's input | Tokens by message type, refunded for common work | Measured time. Up to the second busiest peer's time plus Δ/4 it is urgent; the remainder is served whenever the worker is idle, in quanta of Δ/10 |
| A coalesced read | Stored whole, or dropped past an overdraft | Served by the datagram. The remainder goes back to its link's queue |
| Discarding | One period after the budget was exceeded | Only if a whole period's idle time has not emptied the link |
| Signatures of outputs | 8 per period, 4 at once | 4 at once; then each waits half of the time that is left until its vote must leave |
| Verification at the actuator | 12 per period, and 3 votes per loop | Fair queueing |
| Certificates | Tokens | Idle time, the peers in turn, and at most one unknown signature pair per task |
| Replies to `FETCH` | Tokens | Idle time, up to twice the bytes that a correct replica can use. This limit remains because replies load the sender's uplink |
| Statuses | One buffer per peer, for the usual sizes | Two versions per origin and slot, which is the most that any rule reads. It costs 4 kB more per loop |
| Rule K | Any two observations that differ | Two peers differ from the own observation. A quiet liar no longer gets everyone's readings in every period |
| Readings for a peer without an observation | Once the slot is decided | Not before 2Δ. A liar that let one replica decide early made it send all readings to a correct one |

A flood now takes all idle time, which under `SCHED_FIFO` would trigger the kernel's throttling. `duty_limit.rs` keeps a thread at 90%.

## Results, simulated

| Case | Missed before | Now |
|---|---|---|
| A liar throttles a correct peer, 200 loops | 7,701 of 20,000 | 0 |
| The same with consistent sensors | 3,097 of 7,500 | 0 |
| Two liars on disjoint loops | 536 of 5,000 | 0 |
| Staggered decisions | 242 of 800 | 0 |
| Campaign scenario 1758, seed 10 | 136 | 0 |

The changes were made together, and not measured one by one.

## Real processes

The first case still missed 85,000 to 614,000 ppm on real processes, where 0.2.0 missed 285,000 to 545,000. Without the jitter, the flood or the liar it
missed under 1,600. The correct replicas were relaying the liar's statuses of 676 bytes, one datagram at a time, which costs more than the simulator's model.
A status that is larger than the slot's earlier ballots can explain now counts as unknown. Three alternating runs of 2 s, with no stolen time:

| Version | Missed ppm | p50 us |
|---|---|---|
| 0.2.0 | 411,590, 519,850, 285,095 | 1,587, 1,593, 1,549 |
| With the limit | 0, 0, 0 | 1,114, 1,139, 1,071 |

A slot that has been open for 4 ballots still allows the largest status.

## Options that were rejected, and wrong guesses

- Counting datagrams instead of time needs no clock, but a datagram costs between 0.3 and 30 us.
- Cumulative batches of outputs, of which the actuator verifies only the newest, need no wait at all. They need the socket read in reverse order.
- The test of forged certificates reached 1,161 us against 938 without a fault, where 100 more are allowed. Postponing a forger's certificates for a period gave
  1,095. Not waiting for it in a round, as rounds did not wait for a throttled peer, passed, and I committed that. It was wrong: the campaign's `FaultPerLoop`
  seed 15 missed 14 deadlines, because the forger of one loop is a correct replica of the next. No rule may judge a peer by its link. Certificates now wait
  until the period's slots are decided.

## Tests that changed

| Test | Change |
|---|---|
| `an_actuator_hashes_only_what_the_budget…`, `a_replica_hashes_only_3_checkpoints…`, `a_replica_reads_only_8_frames…` | They bounded the total work for a flood, which is now all idle time. Their replacements have the same floods, and bound the work for which a correct peer waits |
| `only_the_excess_of_a_liar_is_discarded` | The liar with 64 variants now fits in idle time, so nothing may be discarded. A real flood was added, of which only the liar's input may be |
| The two flood tests in `excess_input` | They showed that the flood took place by the drops as `over_budget`. One now counts the flood's datagrams, the other all drops. Their deadlines and latency limits are unchanged |
| `replayed_messages_are_dropped` | The liar has fewer messages to repeat, because it no longer contests slots: 537 drops instead of over 1,000. The test requires 300 |
| `equivocation_without_commits_contests_every_slot…` | It now requires that correct replicas send nothing but observations and commits |
| `statuses_of_the_largest_size_from_a_liar_delay_no_loop` | Its ballots are 4 later, because an earlier status of that size is no longer relayed |
| Six tests of rule K and of readings | They add the `CONTESTED` that one differing observation no longer implies, and assert that nothing is sent without it |
| `a_loop_of_the_droop_controller_stays_within_its_memory_limit` | 3 kB more, for the statuses |
