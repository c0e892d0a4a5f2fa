# Which mechanisms save deadlines

## Problem

The old core had gathered a heuristic for each symptom of one cause, and the [shard core](shard-core.md) still had ten whose
separate effect was unknown. A mechanism should stay only if switching it off by itself costs deadlines. Early votes should stay only if
they lower the p50 by 10% with links of 150 us.

## Method

Each mechanism got a temporary switch in an environment variable, so one binary of `168455f` served for all. The switches
were never committed. Each is a change of one line:

| Mechanism | Off means |
|---|---|
| The actuator's suspects | `Actuator::get_suspects` returns no replica |
| Late joins | `LateJoinBudget::note_decision` returns `strict_period` |
| Awaited peers | `Context::awaited_peers` includes silent peers |
| Throttled peers | It includes peers whose link is over its budget |
| Late observers wait | `get_waiting_slots` is empty from 3Δ on |
| Pessimistic loops | `mispredicted_loops` stays empty |
| Narrow speculation | `set_speculation` is always wide, so no loop is pessimistic either |
| Deferred rules | `deferral_count` stays 0 |
| Digest cache | No lookup matches |
| Alternatives of quick steps | `set_speculation` is wide only for a step of over 30 us |

All figures are from `quorumloop simulate SCENARIO`, in virtual time. I first ran about 60 scenarios on seeds 1 to 3, or 1 to 6, and raised the
load or the delay where neither setting missed anything. The table repeats a selection on the new seeds 11 to 15. So it shows
that a mechanism matters somewhere, and not how often. The checker found no violation in any run.

Scenario B, for example, is this file:

```toml
seed = 11
duration_ms = 100
loop_count = 512
controller = "droop"
worker_count = 1
shard_size = 512
fault = [{ kind = "false_output", node = "replica3" }, { kind = "link", delay_us = 150 }]
```

The others differ as follows. The faulty replica is `replica3`. *Quiet* is `equivocate` with `withholds_commits`, plus
`false_output`. *Hops d+j* is `delay_us` and `jitter_us` between replicas, and *links* applies to all nodes. *Divergent* is
`divergent_sensor`, and *step* is `extra_step_us`. Pauses start at 3 ms.

| | Loops | ms | Faults |
|---|---|---|---|
| A | 500 | 100 | `false_output`; 140 us from the correct replicas to the actuators |
| C | 200 | 100 | Quiet, divergent, links 80+40 |
| D | 8 | 600 | Quiet; all replicas pause for 1.6 ms every 15.13 ms |
| E | 8 | 600 | Quiet; replicas 0 to 3 pause for 1.2, 1.5, 1.8 and 2.1 ms, every 37.3, 41.1, 43.7 and 47.9 ms |
| F | 8 | 600 | Quiet, divergent, hops 60+320 |
| G | 50 | 600 | Crash, divergent, 1% loss between replicas |
| H | 8 | 600 | Crash, divergent, hops 60+320 |
| I | 50 | 300 | `flood`, divergent, hops 130+60 |
| J | 200 | 200 | `equivocate` with 64 variants, divergent, hops 60+40 |
| K | 200 | 300 | As D |
| L | 8 | 600 | Quiet, hops 80+420 |
| M | 300 | 100 | Quiet, divergent |
| N | 50 | 300 | Quiet, divergent, hops 60+40, step 22 |
| O | 200 | 400 | Quiet; `replica0` pauses for 12 ms every 50.3 ms |
| P | 500 | 200 | `replica0`, and from 27 ms `replica1`, pause for 20 ms every 60.3 ms |
| Q | 200 | 400 | Crash; `replica0` pauses for 5 ms every 40.3 ms |
| R | 512 | 100 | `false_output`, links 175 |
| S | 512 | 100 | Links 200 |
| T, U | 1, 3 | 2,000 | As F, with step 25 and 8 |
| V | 16 | 1,000 | As F |
| W | 1 | 2,000 | As H, with step 25 |

## Results

Misses are sums over the 5 seeds, with the range of one seed. The p50 is the median of the seeds, in us.

| Mechanism | Scenario | Deadlines | Missed when on | Missed when off | p50 on, off |
|---|---|---|---|---|---|
| The actuator's suspects | A | 125,000 | 0 | 0 | 1,316, 1,418 |
| | B | 128,000 | 0 | 544 (0 to 212) | 1,513, 1,601 |
| | C | 50,000 | 3,190 (247 to 1,869) | 9,475 (1,300 to 2,563) | 1,827, 1,900 |
| Late joins | D | 12,000 | 0 | 448 (80 to 96) | 266, 268 |
| | E | 12,000 | 64 (8 to 16) | 544 (104 to 112) | 266, 267 |
| | F | 12,000 | 2,436 (379 to 541) | 6,321 (1,232 to 1,300) | 1,785, 1,796 |
| Awaited peers | G | 75,000 | 2,221 (234 to 566) | 10,269 (1,650 to 2,450) | 731, 1,249 |
| | H | 12,000 | 3,776 (600 to 864) | 7,024 (1,248 to 1,520) | 1,785, 1,861 |
| Throttled peers | I | 37,500 | 0 | 20,320 (3,955 to 4,312) | 1,452, 1,599 |
| | J | 100,000 | 2,877 (52 to 1,631) | 79,182 (14,914 to 17,025) | 1,771, 1,948 |
| Late observers wait | K | 150,000 | 8,266 (1,556 to 1,724) | 11,122 (2,096 to 2,362) | 733, 738 |
| | L | 12,000 | 379 (23 to 128) | 204 (0 to 139) | 961, 955 |
| Pessimistic loops | M | 75,000 | 372 (0 to 186) | 7,878 (1,256 to 1,974) | 1,666, 1,750 |
| | N | 37,500 | 48 (7 to 14) | 3,948 (770 to 803) | 1,360, 1,414 |
| Narrow speculation | M | 75,000 | 372 (0 to 186) | 7,878 (1,256 to 1,974) | 1,666, 1,750 |
| | N | 37,500 | 48 (7 to 14) | 3,996 (767 to 818) | 1,360, 1,414 |
| Deferred rules | O | 200,000 | 62,180 (12,200 to 12,800) | 69,160 (13,274 to 14,362) | 713, 712 |
| | P | 250,000 | 75,958 (14,338 to 16,058) | 106,054 (18,212 to 24,530) | 1,167, 1,156 |
| | Q | 200,000 | 23,540 (4,400 to 5,104) | 22,840 (4,460 to 4,646) | 671, 671 |
| Digest cache | A | 125,000 | 0 | 0 | 1,316, 1,317 |
| | R | 128,000 | 1,316 (0 to 418) | 2,246 (156 to 588) | 1,588, 1,632 |
| | S | 128,000 | 5,240 (852 to 1,214) | 12,994 (1,838 to 3,608) | 1,697, 1,696 |
| Alternatives of quick steps | T | 5,000 | 926 (166 to 208) | 893 (164 to 198) | 1,759, 1,761 |
| | U | 15,000 | 2,902 (523 to 696) | 3,033 (558 to 675) | 1,761, 1,763 |
| | V | 40,000 | 10,262 (1,867 to 2,132) | 10,360 (1,920 to 2,355) | 1,820, 1,823 |
| | W | 5,000 | 1,179 (223 to 251) | 1,057 (184 to 264) | 1,774, 1,771 |

Early votes ran for 300 ms with the default workers and shards. The liar is `equivocate` plus `false_output`. None of these runs missed a deadline.

| Links | `delay_bound_us` | Loops | Fault | p50 off | p50 on | Gain |
|---|---|---|---|---|---|---|
| 150 us | 250 | 1 | None | 812 | 647 | 20% |
| 150 us | 250 | 1 | Liar | 833 | 678 | 19% |
| 150 us | 250 | 200 | None | 859 | 699 | 19% |
| 150 us | 250 | 200 | Liar | 882 | 745 | 16% |
| Default | 200 | 200 | Liar | 337 | 360 | -7% |

With the default Δ of 200 us, those links exceed the bound. One loop beside a liar then has a p50 of about 1,420 us, and early
votes lowered it in only 2 of 5 seeds.

## Choice

- **Alternatives of quick steps are deleted.** A step of 1.2 to 30 us ran them if the shard was small enough. No scenario shows a gain beyond the
  spread of its seeds. Now the one threshold that makes a step slow also makes its speculation wide.
- **The actuator's suspects stay**, although the design meant to delete them. A liar's batches cost a shard of 500 loops about
  100 us, which matches their 4 verifications.
- **The other eight stay.** The weakest are the late observers, which help after common stalls and not on slow hops; the
  deferred rules, which help only after a pause of several periods; and the digest cache, which matters only once hops exceed Δ.
- **Early votes stay**, and are off by default because they cost 7% on fast links.

## Limits, and what failed

- Most of these scenarios are outside the promises: hops exceed Δ, a worker is nearly saturated, or two replicas fail. With slack,
  the same mechanisms only change the latency. Such scenarios showed no cost in deadlines for the suspects,
  throttled peers, pessimistic loops, narrow speculation, deferred rules or the digest cache.
- The swarm does not separate them. With late joins, awaited peers, late observers or pessimistic loops off,
  `swarm crash stall-consistent async async-short 'overload*' links --schedule-count 100` still met every bound, on an earlier commit.
- The simulator charges modelled costs. Nothing here was measured on real processes.
- Asking only the missing peer of a round for a `FETCH` saved deadlines too: 108 instead of 2,424 of 90,000, with 200 divergent loops beside a
  crash for 300 ms, on seeds 1 to 3. `52427c6` replaced it by a list of the stored votes, which misses 336 of 150,000 there on seeds 11 to 15.
