# The sensor node and the actuator node at 500 loops per worker

## Problem

For 2,000 `droop` loops on 32 cores, each device node gets 4 workers, and each worker 4 shards of 125 loops. A sensor
worker then has 0.4 us per loop, system calls included, if every frame must leave within Δ. An actuator worker verified
3 batches per shard beside a liar, and always served its first shard's surplus votes before its last shard's needed ones.

## Method

A harness records what the node receives in a 500-loop cluster, and replays it to one worker without system calls, with
real clock readings and record rings. Times are the 10th percentile of 800 periods on an AMD EPYC, and the least of 3
alternating runs, because the host was shared: single runs were up to 70% slower. The hash of all records stayed the same
through every change in the next table. Instruction counts are from callgrind, whose processor model has a slower GMAC.

| Per loop and period | Change | ns | Instructions |
|---|---|---|---|
| Sensor, tick to last send | Before | 233 | 3,796 |
| | Feedback channels listed at start; contiguous arrays | 200 | 3,514 |
| | Frames copied in runs, directly into the datagram; `push_record` inlined | 158 | 2,830 |
| Sensor, feedback | Unchanged; it is handled on arrival | 11 | |
| Actuator, tick | Before | 32 | |
| | No clock reading for a loop without a quorum | 7 | |
| Actuator, from the first stored vote | Before | 95 | |
| | The quorum is found when a vote is stored | 92 | |
| | Feedback encoded directly; `push_record` inlined | 80 | |
| Step with `droop` | Before | 111 | 1,785 |
| | Readings merged 4 at a time, with an overlapping last vector | 106 | 1,703 |

Beside a liar, the first actuator change also cut the clock readings per period from 1,577 to 577. One per application
remains, about 25 ns: the previous loop's device may have blocked, so no reading can serve two applications.

## Sensor delay

Faster code does not remove the sends, 4 of 28 kB per shard, and real sensors need acquisition time. `sensor_delay_us`
therefore moves every timer that counts from the tick. It comes out of the step's share of a contested period, which is
0 at the maximum. A complete value is still proposed at once, so the delay costs latency only when a frame is absent or
a ballot is needed.

- One caller of `get_hop_time` was no timer: an output is worth sending until the deadline plus Δ, whatever the delay.
- Timer boundaries also lie at multiples of Δ before the end of the delay. Otherwise a `FETCH` for the previous period
  could wait for the whole delay.
- Frames still carry the tick as their cause time, so devices need no change. The receiver adds the delay.
- A scenario's default depends on its loop count, so an old recording of 2,000 loops would have been checked with the
  wrong timers. The manifest stores the value, and lacks it in old recordings.

The 4 `delayed-*` swarm scenarios (2,000 seeds each) and 700 `sensor-delay` campaign cases found no violation. Decisions
came by exactly the delay plus 3Δ, or plus 7Δ.

## A liar's batches and surplus votes

| Option | Result |
|---|---|
| Leave the liar's socket unread until late in the period | Not built. A sleeping worker cannot wait on a readable socket, so it would have to poll |
| Suspect per shard | Not built. A replica that lies on one loop may be needed on another |
| Suspect per loop; skip a batch in which no vote is needed | Chosen. Verifications per shard and period fell from 3 to 2, and the actuator's input from 940 to 602 ns per loop, against about 570 without a liar |

With one suspect per loop and one fault, 2 correct replicas remain. A miss ends the suspicion. It expires after 512
periods, not after a few, because each expiry is a period with the old cost in every shard at once. Skipped batches are
recorded in one period of 8 like other surplus votes, so `status` still shows the liar as `disagreeing`. `replay` shows its
votes only in those periods.

This helps only against a liar that signs false setpoints for every loop of a datagram. One that sends invalid signatures
is limited by its budget, as before. The copies under other names still cost a read and a MAC, but only on an idle worker.

The application stage in `simulate`, 500 loops in 16 shards on 4 workers, in us:

| | No fault: p50, p99, max | Liar: p50, p99, max |
|---|---|---|
| Before | 105, 159, 205 | 112, 209, 315 |
| Surplus votes last, alone | 105, 156, 188 | 110, 204, 272 |
| Suspicion alone | 105, 159, 205 | 102, 172, 223 |
| Both | 105, 156, 188 | 101, 164, 203 |

## Not kept

**Two workers verify one shard's two batches.** A visit reads one link and verifies outside the lock, so the experiment
only ignored the leases in an actuator node. With one shard of 50 loops and 2 workers, the application stage's p50 fell
from 107 to 88 us in `simulate`. On real processes, in the dev profile and on a loaded host, it went from 109, 148, 137
to 82, 134, 102 us; with one loop from 112, 62, 56 to 63, 67, 61 us. The gain needs a worker without a shard of its own,
and at 2,000 loops each has 4. It may pay for a node with more workers than shards, if a quiet host confirms it.

**Advancing the plant before the tick.** The result depends on the last feedback before the tick, on scenario events and
on the length of the gap, so it would need a copy of the plant to roll back to. Real sensors cannot do it either.

**More work on the step.** Two thirds of its 106 ns are the controller's own arithmetic, whose order and divisions the
bit-identical results fix. The `droop` channels have one source each, so no median is computed.
