# One state machine per shard

The sections up to the conversion plan were written for the prototype. [The converted core](#the-converted-core) has the result.

## Problem

Agreement, timers and memory are per loop. A replica spends about 4 us and 265 kB per loop, and 12 us on a contested slot,
against a floor of 0.35 to 0.6 us. The proposed cure is one state machine per shard, with votes as masks over columns. Before
the core is converted, a prototype has to answer two questions. Does it reach a quarter of the work with a quiet liar, a fifth
with every loop contested, and 32 kB per loop? And can loops share messages without waiting for each other?

Commit `26f4171` has the prototype, `crates/column-prototype`, and `14dbbc3` removes it. Its `Cargo.lock` names an older
version of the crate, so build it without `--locked`.

**The isolation works. The CPU targets are not met.** With a quiet liar the prototype takes 0.25 to 0.28 of the old core's time, with
every loop contested 0.34 to 0.37, and without a fault about half. A further loop costs 31 kB. The representation is still the one to
convert to: it is 2 to 4 times cheaper in every case with 512 loops, in 2,000 lines. What remains is mostly copying, MAC and hashing.

## Design

**A slot is named by the period of its previous slot.** A header holds a type, a block of 64 loops, the previous period, a
ballot and a 64-bit mask, in 30 bytes. One row per loop follows, if the type has rows. A sender emits one message per distinct
(previous period, ballot) in a mask. A lagging loop so travels in a message of its own, and rejoins the others as soon as it
decides the same period. Nothing is agreed about that. The name is unique within an epoch, because decided periods increase.

**Groups exist only in messages.** The first idea was a table of groups, each with its columns, and a limit on how many a peer can
create. That is unnecessary. Each loop has two slots, the open one and the last, in two sets of columns between which it
alternates. The previous period is one more column. A rule computes the mask of the loops in which it is enabled, whatever slot
each is in. So memory is fixed, and a peer can create nothing. The worst case is one header per loop, which is today's normal case.

| Part | Representation |
|---|---|
| Votes | Per type: a column of values per sender, and 6 masks of pairwise equality, updated when a column is stored. A quorum is 4 triples of masks |
| `COMMIT(0)` or `DECIDED` for the sender's observation | Only a mask. It is compared through the observations, and expanded to a value if the loop also has an explicit vote |
| Readings | Sent once to each peer whose observation differs, with no memory of earlier slots. Hashed only if a value needs them |
| S, R and V | Their conditions are masks. Only the choice of a value runs per loop |
| Messages for later slots | Kept as bytes, in 32 kB per peer and block, for at most 2 periods, and stored when the slot opens. This replaces the window of 32 slots |
| Log | Indexed by the previous period modulo 32 |
| Budget | Bytes per link and period, charged before the MAC, plus charges per datagram, message, named loop and reply. Verifications are counted apart |

| Alternative | Why not |
|---|---|
| A shared slot index, which a lagging loop leaves and re-enters at an agreed slot | Not built. Re-entry is a second agreement with its own safety argument |
| A ring of slots indexed by the previous period | Not built. A stalled loop's slot collides with later ones, and each position costs 8 kB per loop |
| One digest for a whole block's observations | Not built. One differing loop would cost the other 63 a hop |

## Method

Four replicas of either core run `droop` (3 frames, 176 bytes of readings, 656 bytes of state) in virtual time, with hops of 50 us
and Δ = 200 us, on the same sensor datagrams. The old core is the engine of the same commit, with one worker and shards of 128
loops. The checker is on. Replica 0's input is recorded, and then replayed into a new replica alone, which must repeat its output
byte for byte. The time is the wall time in its polls over 96 periods, checkpoints included. The 32 or 128 periods before the fault
starts are not counted. The cases alternate within one process, 5 times, and there are 3 processes.

    cargo run --release -p quorumloop-column-prototype -- {old,new}/{none,liar,contested} new/liar+Fetches new/none/scalar

Both cores pay for the MAC, the hashes, the guarded step, a hash of each state for the recording, the Merkle tree, one Ed25519
signature per 128 outputs, signing and verifying checkpoints, and one copy of each datagram. The quiet liar is a correct replica
that gets other readings, and whose `COMMIT`s and `DECIDED`s are dropped. Unlike `equivocate`, it tells all peers the same.

**Neither figure includes** system calls, the kernel's effect on the caches, several workers or the actuator node. Input is in the
cache when a poll starts. Virtual time does not advance during a poll, so no case shows a backlog, and deadlines say nothing about
overload. All datagrams of a round arrive together, which gives both cores their fewest signatures.

**The prototype also lacks** what the old core's figures include: locks and leases, the recording's format, the operator's command as
a fourth source, epochs, voters, the fence, the timeline, suspicion, late joins, long ballots, candidates other than the
observation, failed steps, early votes, and assembling and installing certificates. Its log has 32 slots instead of 64. A loop opens its
next slot only after its step. Most of these do no work per loop in a running shard, but expect the converted core to be slower.

## Results

Times are in ns per loop and period, at 512 loops: the median of the 3 processes' medians, and the range of all 15 replays. Host A ran
nothing else, and at most 0.04% of its CPU time was stolen. Host B was a loaded development machine, and still faster for the
prototype. Both are 32-core virtual machines on AMD EPYC. The ratios are those of the 3 processes.

| Case | Old, A | Prototype, A | Ratio, A | Target | Old, B | Prototype, B |
|---|---|---|---|---|---|---|
| No fault | 2,168 (2,061 to 2,695) | 1,154 (1,123 to 1,444) | 0.51 to 0.54 | | 2,172 | 1,038 |
| Quiet liar | 5,125 (4,128 to 6,146) | 1,306 (1,266 to 1,557) | 0.25 to 0.28 | 0.25 | 5,434 | 1,155 |
| That and divergent sensors on all | 9,391 (8,342 to 11,281) | 3,477 (2,824 to 4,145) | 0.34 to 0.37 | 0.20 | 9,836 | 2,234 |
| 16 loops contested | 2,790 (2,420 to 3,582) | 1,294 (1,235 to 1,802) | 0.46 to 0.50 | | 2,425 | 863 |
| 16 loops stalled, each in another slot | 2,548 (2,224 to 3,104) | 1,267 (1,185 to 1,546) | 0.49 to 0.54 | | 1,817 | 802 |
| Another quiet liar in each loop | 5,383 (4,826 to 7,421) | 1,634 (1,526 to 1,975) | 0.28 to 0.31 | | 6,319 | 1,476 |
| One loop alone | 25,670 (24,677 to 40,496) | 17,028 (16,636 to 26,790) | 0.66 to 0.70 | | 28,537 | 18,320 |

Only the stalled loops missed periods, equally in both cores. Four loops whose step takes 300 us of virtual time on a second worker raise
the signatures from 4 to 7.7 per period, and the time from 1,359 to 1,409 on A. With a liar, one shard of 1,400 loops takes 907 on B, against 888
at 512. The floor, without agreement, was 407, 413 and 675 in the first benchmark, on another host. That is already about a quarter of the old
core without a fault.

The bytes sent to peers per loop are 239 in the old core and 236 in the prototype without a fault, 1,148 and 447 with the liar, and 2,151 and
2,210 when contested. The send calls per period fall from 29, 41 and 77 to 7, 11 and 22.

**Memory** is 290 kB per loop in the old core. The prototype has 35.6 kB at 512 loops and 33.1 kB at 1,400: 31.4 kB per loop, and 2.1 MB that do not
depend on the loops, such as the tables for verifying signatures. 12 kB per loop are 20 statuses of the largest size, and 6.4 kB the log. A fourth
source and a log of 64 slots would exceed the target, unless statuses move to an arena per peer that its budget bounds.

**One faulty replica,** as a quiet liar that also spends its whole budget. The liar alone costs 1,562 on A. These are the 6 floods that were tried, not a proven maximum.

| Flood | A | B |
|---|---|---|
| `FETCH` for logged slots, whose frames are hashed again | 2,773 | 2,154 |
| Masks for the next slot | 2,421 | 1,536 |
| Masks for the open slot | 2,269 | 1,589 |
| Statuses | 2,016 | 1,350 |
| Datagrams with one short message | 1,917 | 1,281 |
| Invalid checkpoint signatures, which can be verified in only 1 period of 16 | 1,487 | 886 |

With divergent sensors, the `FETCH` flood adds no time, because it displaces the liar's own statuses. The ballots then wait for their timeouts, and sign at 1.1 ms.

**Each mechanism by itself,** switched off.

| Mechanism | With and without, A | The same, B | Verdict |
|---|---|---|---|
| Votes for the observation as masks, no fault | 1,359 and 1,577 | 761 and 946 | Keep |
| The same with a liar | 1,562 and 1,826 | 888 and 1,026 | Keep |
| The project's vectorized SHA-256, for frames only | 1,359 and 1,356 | 761 and 943 | Gains on one host only |
| Timers skip idle slots | 1,359 and 1,345 | 761 and 754 | No gain; omit |
| Encoding a broadcast once | 1,359 and 1,371 | 761 and 827 | Within the noise; omit |
| Speculation on a copy of the state | 1,359 and 1,355 | 761 and 793 | Costs nothing measurable |

**What could close the gap.** In a profile of the contested case, copies and the MAC take about 45%. An uncommitted experiment also sent a
`STATUS` without history, a recovery `COMMIT` and a `DECIDED` as masks that refer to the sender's previous vote. It cut the bytes from 2,210 to 1,543 and
the time on B by 14% (3,231 to 2,777, and 3,212 to 2,740), to 0.23 of the old core there. It did not handle reordering. Not tried: encoding directly into the
datagram, keeping the observation's readings in the log, and one digest per value, which is short votes again.

## Checks

The checker asserts that correct replicas decide the same values and sign the same setpoints, that a correct replica received each
decided frame, and that each state equals that of a sequential execution.

| Test | Extent | Result |
|---|---|---|
| Up to 20% loss, hops of up to 3 periods, another equivocating replica in each loop | 3,000 seeds, 16 loops, 40 periods | No disagreement. No miss from 16 periods after the last late or lost datagram was sent |
| The same liars, with random hops below Δ | 300 seeds, 72 loops, 16 periods | No miss. Signed by 7Δ |
| The old core as the oracle, on randomly split frames, half of the loops with a quiet liar | 48,000 slots | The same decisions. States were not compared between the cores |
| 3 loops stalled for over 75 periods, 1 contested and 1 slow | 70 loops | The other 65 sign at 150 us of virtual time, as without a fault. The stalled ones are back within 4 periods |
| 6 mutations of the safety rules | 100 seeds | 4 break the checker and 1 recovery. The sixth, a commit outside the replica's ballot, shows as a disagreement in the longer run |

This is far less than the swarm does. There are no restarts, no clock offsets, and no adversary that schedules messages.

## What failed

- **A late status made the vectors differ.** A liar's status that arrived after the replica had relayed "none" counted as the
  replica's own report. The report must be frozen when it is relayed. For the same reason, the next ballot's status must not replace
  it. The prototype drops messages of a future ballot. With clock offsets they have to wait for the tick.
- **Reading the own status in place cost deadlines.** A replica can commit in a ballot before it has prepared in it. Its status then
  differs from the one that it sent, and V finds no value. It now prepares the value that it has committed.
- **The oracle differs when frames are lost.** That test now has no loss. The likely cause is that the old core sends readings with the
  observation after a difference, so a replica without a frame adopts its peers' value, where the prototype observes an absent frame at Δ.
- **A budget in bytes is not a budget of work.** A message of 30 bytes names 64 loops. A flood of those added 1.8 to 3.9 us per
  loop in the first benchmark. Each named loop is now charged.
- **The first benchmark was useless.** It timed all 4 replicas in the checked run, and the cores alternated once a minute. With 0.02% of
  the CPU time stolen, the old core without a fault took 2.2, 3.5 and 5.5 us, and the prototype 1.4, 1.7 and 2.0 us. The checker evicted the
  replicas' cache lines, and the host's other tenants changed the speed. A thread per replica did not help. Hence the replay.

## The rest of the protocol on a shard

None of this is built.

**Slot numbers.** Messages need none, but stored checkpoints, recordings and early votes have them. Keep the index as a column that is
counted locally and restored from a certificate. The epoch is a second column and a header field, and messages are grouped by it too.

**Checkpoints** stay one statement per loop, so stored certificates keep their format. They already fall due for a whole shard at once.
The prototype verifies a batch only if it confirms an uncertified checkpoint. Keep each signed batch once and build a loop's proof when it is
saved or sent. Checkpoints after a command or an idle slot are masks that join the next batch.

**Vouchers.** "A second replica offers the same checkpoint" is a pair in one more tally, whose value is the checkpoint. Expiry is two
generations of the presence mask, rotated by the shard's clock. The same serves for votes in stalled slots, reports and voters.

**`FETCH`** is one message per block and slot, on one timer per shard. Replies are charged to the requester, which replaces the filter and
the admission turns. Replies are the most expensive thing per byte, so keep the digests in the log or charge more, and send them after the outputs.
The prototype replies with 3 slots, which gains 2 per period. A rejoin within 15 periods needs more, or a fresh checkpoint on request:
a certificate of about 1 kB and 16 slots of 250 bytes are 5 kB per loop, over 3 periods of one link's budget. Rotate the first block of a reply,
or the last loops starve.

**The fence** is one period per shard, because a process restarts as a whole, and a column for the loops that restart alone or sign a `RESET`.
"The previous period is below the fence" is then a mask that is computed when a slot opens. It is removed from the masks of O, C, S, R and V.

**The epoch change** stays per loop and scalar: it runs once per period for the mask of stalled loops, and `find_attempt`, rule N and the
rotation need only a loop's status and reports. A `REPORT` is a row. Attempts are selected by the clock, so the loops of one outage sign one
batch of `RESET`s and share the new epoch and previous period. Reports take about 3 statuses per loop, and the retained local values 0.3 kB.

**Device nodes.** The device protocol has shards of up to 128 loops, with their own ports, and it must not change. So a replica's shard should
span several of those, each a range of loops with its sensor links and its actuator. Frames of a link are accepted only for its range. Three
things follow.

- Each actuator owns a timeline, and one state machine has one clock. Either only devices with the same shift share a shard, or the shard's
  timeline is the highest of its actuators' and the others are moved forward by the existing rule for 2 replicas that are ahead. The second
  lets one device's clock move all others. This is the open design question.
- One signature can cover up to 128 statements of several devices, each with its own proof, unless a device rejects a `leaf_count` above its loop count.
- A device allows 8 batches per period. The prototype signs whenever something is ready, so it needs that limit back. Without it,
  a liar could also time its commits so that loops decide one by one, at 8 us each. The harness's 50 us steps cannot show that.

**One budget per link** weakens the first isolation property: a replica that floods for one loop loses its votes in all loops of the shard.
A replica that merely lies in some loops stays within the budget.

## Conversion plan

1. Put the swarm and the exhaustive search behind an interface of datagrams and a clock, on the old core. Keep the replay benchmark.
2. Add the shard's agreement beside the old core, from `mask`, `tally`, `status`, `slots`, `rules`, `recovery`, `message` and `block`. Make the
   sources and row sizes run-time values. Add the epoch, the fence, voters, long ballots, expiry and the deferral of future ballots. Run both cores
   in the swarm, and port the mutations.
3. Execute from the log, so that agreement runs ahead of a slow step. Add the other candidates, in a pool per shard, and failed steps.
4. Add checkpoints, vouchers and state transfer, then the epoch change. Every fault test must pass here, before anything is deleted.
5. Move the engine to the new shard with today's placement, and delete the old core with its fast path, short votes, admission turns, `FETCH`
   filter, excessive peers and prefetching. Measure on real processes.
6. Measure late joins, suspicion, the readings policy and early votes one at a time, and keep only what saves deadlines.
7. Let a shard span device shards. It comes last because it alone changes the placement and the timeline.

## The converted core

**Most targets are missed.** The core is much more robust beside a liar, but it is neither a quarter of the work nor smaller.
[docs/performance.md](release-figures.md#version-020-against-010) has each run.

| | Target | Result |
|---|---|---|
| Work with a quiet liar, against `8c329d3` | 0.25 | 0.61 to 0.70 |
| Work with every loop contested | 0.20 | 0.58 to 0.59 |
| 3,000 loops; 1,000 contested loops | 1,000 ppm missed | 61 to 67%; 45 to 80% |
| `contested-200-loops`, simulated | 0 misses | 0 |
| Memory per loop | 32 kB | 41 kB in a shard of 512, from 265 |
| Rejoin at 200 loops | 15 periods in 99 of 100 | At most 14 in 300 restarts. An earlier run, with 0.2% stolen, reached 18 |
| p50 with a liar | No worse | 7 to 10% lower for 200 loops, and 5 to 30 us higher for one |
| Lines of `protocol` and `engine` | Under 9,100 | 11,800, from 12,200 before the conversion |

I did not follow the plan. The old core was replaced in one step, so it was the oracle only for the prototype. The exhaustive search
reaches the same 76,235 states on both, which is the only direct comparison. Several things in the plan changed: the fence and the epoch change
stay per loop, statuses have a buffer per peer, and the log has 24 slots. `swarm-shards.md`, `link-budget.md` and `mechanisms.md` have the bugs that
the ported tests found, and the figure for each remaining mechanism.

**Where the time goes.** The prototype's 1.3 us left out system calls and cold caches, and I underestimated both. In a profile of 280 loops with a
quiet liar, on a loaded machine, no symbol has more than 11%: copies 11 (4 of them the state for a step), SHA-256 10, storing votes 4, the rules 4, the MAC 5,
and switching tasks 9. The step is 4%. Removing all of agreement would not give a quarter. Not built: sending readings only when a ballot needs them,
not copying an observation's frames while the ring holds them, and statuses that refer to the observation.

**Large shards were a mistake as a default.** From the cost of system calls I expected one shard per worker to be best. It takes less
CPU time, but sensors, replicas and actuators then work one after another. Three runs of 3 s each, at `94ad43b`, with at most 0.7% stolen:

| `shard_size` | 2,000 loops, no fault: missed | p50 | us per loop | 1,400 loops, liar: missed | p50 | us per loop |
|---|---|---|---|---|---|---|
| **100** | 3 to 6% | 1,205 to 1,273 | 4.2 to 4.3 | 2 to 8% | 995 to 1,047 | 5.6 to 5.7 |
| 140 | 7 to 22% | 1,318 to 1,380 | 4.0 to 4.5 | 7 to 9% | 1,155 to 1,279 | 5.7 to 5.9 |
| 200 | 4 to 29% | 1,386 to 1,448 | 4.0 to 4.4 | 2 to 3% | 1,107 to 1,205 | 5.1 to 5.4 |
| 512 | 39 to 56% | 1,625 to 1,714 | 3.8 to 3.9 | 2 to 9% | 1,332 to 1,455 | 5.2 to 5.4 |

With 512 the ratios of work were 0.48 to 0.54 with the liar and 0.39 to 0.47 when contested.

**What got worse.** Without a fault, p50 at 200 loops is 16 to 28 us higher, probably because there is no fast path and each mask has 1,024 bits
whatever the shard's size. A frame that reaches only 2 replicas now costs a recovery ballot, because readings no longer travel with an
observation. It costs no deadline in `a_frame_that_reaches_two_replicas_is_still_used`, which no longer asserts that there is no ballot.

**Memory.** The largest parts per loop are the state for checkpoints and new epochs (11 kB), the log (6.7), statuses (5.7) and frames (5.4).
Reaching 32 kB would shrink four or five buffers whose size is a worst case, so I left them.

**On a busy host.** One comparison at `330b086`, with shards of 512, ran while the host took up to 41% of the CPU time, unevenly. At 200 loops with a liar, the old core
missed 326,702, 29,305 and 2,962 ppm with 16.5, 4.8 and 1.0% stolen, and the new one 150,163, 2,333 and 0 with 13.0, 1.8 and 0%. That shows no difference.

**Small machines** remain out of reach. In single runs of 4 s, 200 loops with a liar missed 87 to 90% on 4 cores with any of three layouts, 52 to 69% with the checker at
`SCHED_IDLE`, and 11 to 55% with real-time workers too. One shard with one worker per node missed 1.5 to 2.3% on 6 or 8 cores, and nothing on 32.
