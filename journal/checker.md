# The promise checker

## Problem

200 loops record 76 MB/s, and a run may last for hours, so the checker must stream. It must be exact in `simulate` and
raise no false violation on a machine that stalls. Both needs meet in the question "does anything explain this miss?".

## Decisions

**Deadlines are checked 4,096 periods late; safety at once.** The evidence of a stall is a late hop, which is recorded
only when the stall ends. Judging a miss when it is signalled would call every long stall a violation. The alternative
was to keep unexplained misses in a list and revisit them, but then a miss's cause depends on the order of arrival. A
fixed-size record of bit masks per shard and period costs under 1 MB per shard, and gives the same report for any
thread count.

**Faults are sets of suspects.** Each fault, impaired link and late hop names the replicas that could account for it. A
miss is unexplained if one replica accounts for everything in the last 24 periods. That handles a lossy link between
two replicas, where either end may be the faulty one, without a special case.

**Findings from an absent record are provisional.** The count of lost blocks arrives after the blocks that follow the
gap. Such findings become violations only if no loss is reported within one or two lags. Findings from contradictory
records are final at once.

**Slots are inserted by index.** Nodes are read in turn, so a replica that installed a checkpoint can record slot `s + 1`
before any other has recorded `s`. Re-execution waits for the gap to close.

## Speed

One thread, on a 4 s simulated recording of 200 `inverter` loops, file reading included. The machine was shared and
loaded, so the figures vary by 30% from run to run.

| Version | Time | Where it went |
|---|---|---|
| Each root verified alone with `aws-lc-rs` | 2.55 s | Ed25519 49%, SHA-256 12% |
| 64 roots per multiscalar multiplication, with the terms of one key merged | 1.23 to 1.67 s | Ed25519 about 20%, SHA-256 20% |

The batch uses `curve25519-dalek` directly, so that the terms of the 4 keys can be merged. A failed batch is verified
root by root with the actuators' own verifier. The price is that an invalid signature is reported up to 64 roots later,
and as `vote_signature` only, not also as `vote_quorum`. Recording runs of equal durations in the histograms at once
made no measurable difference.

[checker-throughput.md](checker-throughput.md) continues this for 2,000 loops.

## What random scenarios showed

7,000 simulated scenarios with 1 to 6 faults, and 180 real runs with all nodes and the checker on one core.

Wrong guesses in the checker:

- A flipped bit was taken to be gone after 4 matching slots. A self-repair replays the slot of the flip, and the
  injector flips it again. Only timely outputs count as matches now, and a restart renews the suspicion.
- An actuator that was killed before its first block counted as running between its creation and the kill.

Faults in the system:

- With one replica down, a liar's false first `DECIDED` and `COMMIT` left a peer one vote short for ever, even after the
  lie had ended. Nothing contested the slot, so no recovery ballot replaced the stored votes. Conflicting `DECIDED`s now
  contest it.
- A restarted replica cannot rejoin while another lists itself as a voter but cannot vote. That was known for a liar. It
  also happens to an honest replica whose clock is 100 ms behind, and to one that loses 95% of its incoming datagrams.
  The loop stalls, with an alarm, until that fault ends. The checker counts these under `liar_and_restart`.

The remaining violations were true ones: five forged decisions under a liar, a restart and a third fault, which the
protocol does not claim to survive, and one period decided twice by the unreplicated baseline after a clock step and a
restart. The real runs missed up to 94% of their deadlines and gave no violation.

## False violations in total overload

A benchmark of 2,000 loops that missed nearly every deadline reported 135 violations, the first of `epoch_origin` during the
start. Its records were not kept. Runs of 600 to 2,000 `droop` loops beside a liar on 2 to 6 busy cores then gave violations in
7 of 31 cases, 100 to 300 each, at 100 loops per shard. The three recordings that were checked again show faults of the checker.

| Check | Cause | Evidence |
|---|---|---|
| `miss_signal`, 5 runs | A slow clock request moves an actuator node's timeline, which renumbers each loop's open period. The checker expected the skipped period at the visit that recorded the move, but after a stall it is at the stall's start | Two kept recordings went from 100 violations to 0 |
| `stale_feedback`, 2 runs | After that timeline has moved back, the reports are not in period order, and the search stopped at the first that was too new | One kept recording went from 100 to 0 |
| `epoch_origin`, no run | With a ninth epoch, the oldest log was dropped before the origin of the next epoch was checked | Simulation only. The real starts had up to 6 epochs per loop |

A wrong guess for `epoch_origin`: only a liar, whose decisions the checker ignores, has decided the slot, and the correct replica
that carries it does not sign. Such scenarios gave no violation, and no replica lies before time 0.
