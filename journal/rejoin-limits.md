# Rejoins at the limits of step time, state size and shard size

## Problem

A rejoin took 144 periods with a step of 9 ms in a period of 10 ms, and 51 with 100 states of 16 kB. The promise is 50.
With the link budgets made unlimited, a sweep in virtual time showed what else was wrong. Each cell is the worst of 3 restarts and
4 pauses (of 2 restarts and 1 pause from 100 loops on, in the last column); a run ended 69 periods after the fault.

| Period, loops, workers, step, state | Before, no budgets | After, with the old budgets |
|---|---|---|
| 2 ms, 1, 2, 1,190 us | 28 | 11 |
| 10 ms, 1, 2, 9,190 us | over 69 | 12 |
| 100 ms, 1, 1, 99,190 us | over 69 | 16 |
| 10 ms, 3, 4, 9,190 us | over 69 | 19 |
| 2 ms, 256, 2, none, 16 KiB | 28 | 12 |
| 2 ms, 200, 2, none, 16 KiB and 240 channels | 34 | 13 |
| 4 ms, 512, 2, none, 16 KiB | 29 | 9 |

The first four rows are the gain of the backlog rules, and the last three that of the window.

1. A replica executed the slots after the certificate, and gained only the period minus the step on each. At the documented
   limit that is 4Δ, so the number of periods grew with the period, without bound. The same held for a lag of part of a period.
2. A replica that had the decisions never asked for a newer certificate.
3. All loops asked at once, and all 3 peers answered. Replies overflowed the outbox, the 32 reassembly buffers and the
   deferred messages, and were requested again.

## Choice

**A lasting backlog is replaced by the next regular checkpoint.** A loop that has had a decided slot to execute throughout a period
stops starting steps when its log reaches a checkpoint slot, and sends `FETCH` when 2 signatures arrive. The protocol needs no step
time for this. Signing moved from half a period after the snapshot to 3Δ before the tick, because half a period of lag
takes hundreds of long periods to recover. If no signatures come, the loop resumes after the next period.

**A window of 16 loops** limits the requests of loops whose peers are ahead. Each reply admits the next request. The size follows from the
socket buffer and the largest reply, and is also the number of reassembly and verification buffers. A reply now has the whole log in a large shard, and the
loops that are answered in one piece are limited by bytes. `advance_fetch`, `DEFERRED_EXTRA_LOOP_COUNT` and `CERTIFICATE_COUNT_MAX` are gone, and `REPLY_SIZE_MAX` is new.

## Options and wrong guesses

- *A checkpoint on request* (not built) would save up to 16 periods. It lets a liar make its peers hash and sign every period and displace
  snapshots that confirm commands, and 512 loops would need 32 rounds of 2 periods.
- *A window at the sender* (not built): two peers can select different loops, and a certificate needs two offers.
- *Deciding whether to stop when a step ends* failed with one worker (over 69): the next decision was still in the socket, so the
  backlog seemed empty. The rule now runs after all input.
- *Stopping alone* made 3 loops miss every period: once all replicas were late, each checkpoint restored the lag that they had worked off.
  A loop with a lasting backlog now proposes nothing, so replicas that all lag skip periods.
- *A window for every loop that lags* gave 11 violations in 13,085 swarm schedules. Loops that had stalled everywhere got no
  reply and held the window. Now 2 peers must have voted in a later slot; the same schedules have no violation.

## Limits

The transfer needs idle time and bandwidth: each of 3 peers sends each state once. The simulator does not model bandwidth.
512 states of 16 KiB are 26 MB, which take 21 ms at 10 Gbit/s. After a partition heals, a `FETCH` timer can expire before the first
votes arrive, and that one round is not limited by the window.

## Tests

`rejoin_limits` in the simulation tests and `fetch_window` in the protocol tests are new, with 6 mutations.
`a_loop_whose_certificate_found_no_buffer_fetches_without_backoff` and its mutation went with `advance_fetch`.
`each_reply_admits_one_more_request_and_a_period_without_replies_a_whole_window` replaces it: a waiting loop asks as soon as there is room.
The longest period in these tests is 1 s. It was 100 ms for as long as a suspended step was resumed in slices of Δ/2: the polls between
5,000 slices cost a step of 999,190 us every deadline.

## One replica without a backlog

After a cold start, a loop with a step of 9.19 ms in a period of 10 ms missed 13 periods in a row. It lagged by 1.2 periods and skipped none.
A loop with a lasting backlog proposed nothing, but still adopted the observation of a single peer by rule O.3, and one replica cannot meet a
deadline alone. Now O.3 is off in the skipped period and in the next, in which the loop would otherwise adopt the skipped one. That run depended on
the timing of the start and was not traced, so a new test pauses 3 replicas during a step. With pauses of 9 to 25 ms, 5 of 10 runs missed every period
to their end (34 or 38) without the rule. With it they miss 4 to 7.

The lag itself comes from the first batch: steps of unknown duration count as quick, so one worker takes and suspends all of them, and other
workers repeat them. That is unchanged, and ends with the first estimate.

## Under load

100 loops with states of 16 KiB in one shard, with steps that take 68 to 93% of the workers' time, rejoin within 32 periods (45 runs with
periods of 2, 4 and 10 ms, restarts and pauses). With so much load that deadlines are missed, the worst of 12 runs took 41. An earlier
run that took 53 periods at 85% could not be reproduced. With steps for 133% of the shard's worker, it takes about 90. The sweep
`a_replica_rejoins_at_every_shard_size_and_state_size` passes.
