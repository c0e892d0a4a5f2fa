# The full-stack fault campaign

**Problem.** The swarm covers one loop with ideal signatures and unlimited workers. Nothing tested batching, budgets,
scheduling, the fault injection and the checker together, and the checker excuses any miss that has a recorded cause.

**Choice.** Generate scenario files from seeds, so that a failure is an ordinary input of `simulate`. Give each family
an oracle that does not use the checker's causes: no miss at all within the fault limit, and none from 250 periods after
the last fault otherwise. That mattered. Both bugs that the campaign found had `violation_count` 0, because the checker
filed their misses under `actuator_clock` and `late_hop`.

## What was found

| Found by | Bug | Fix |
|---|---|---|
| 1 of 2,200 `devices` seeds | An actuator started with its clock 1,769 us ahead. After the correction it kept the old offset, which left 231 us of each period. The few quorums that were that fast reset the count of consecutive misses, so it missed 75% of its periods for ever | Count the misses since the step, consecutive or not |
| 4 of 4,000 `single-fault` seeds, only after full shards and slow hops were added | A liar's forged certificates or checkpoint batches used its whole burst of 16 verifications in one visit: 400 us, or two delay bounds, in a recovery ballot. Up to 128 misses with one fault | An invalid signature empties the link's bucket, and a visit verifies at most 2 batches per link. Over 10 seeds with 64 loops, the longest latency fell from 1,654 to 1,377 us; a replica that only withholds causes 1,409 us |
| The counting allocator | `aws-lc-rs` allocates for each signature | Call `ED25519_sign` of the same C library |
| Reading the code for the slow-disk test | The alarm was raised when a slow write ended, so a hung disk raised none | Write on a second thread, and wait with a timeout |
| Reading the code for the scheduler test | A worker that inherited `SCHED_FIFO` reported normal priority, and a busy one would have been throttled | Read the policy back; a busy worker leaves it |
| Asserting that a fault took effect | A flipped bit often faded before the next checkpoint, and otherwise recurred when the self-repair replayed its slot | Choose a bit that lasts 16 steps; leave replayed slots intact |

A liar can still send up to 16 *valid* certificates with distinct roots at once, if it has a newer checkpoint than its
peer. No fault kind does that. Limiting it would slow a rejoin, which needs exactly that burst.

## Wrong guesses and costs

- I expected the first 12,000 scenarios, of 1 to 4 loops, to find scheduling bugs. They found none: with so few loops a
  liar has too few requests to answer. 4% of the scenarios now have 16 or 64 loops.
- I expected the cold start to dominate a short simulation. A profile showed Ed25519 in about 40% of the time, page
  allocation in 6% and the event queue in 4%. Ideal signatures would almost halve the cost, but the checker could then
  not verify the recording, so I left the simulator as it was. A scenario takes about 0.2 s.
- Two attempts to recognise a replayed slot by its period failed, because a self-repair can replay the newest slot within
  its own period. The injector now reads the `Restarted` record.
- 180 generated scenarios also ran on real processes, at a load average near 50 on 32 cores. None had a violation.
- As a check of the tests, I disabled signature verification, the free worker for decided steps and the actuator fix, all
  at once. Eleven simulation tests and the campaign's first seeds failed, among them tests specific to each.
- The process tests require some applied setpoint after each fault, so they fail on a machine that stays too slow
  throughout. With all 13 at once on 2 cores and a load average of 60, 1 of 24 repetitions failed that way: agreement
  took up to 100 ms for the whole 2 s run, and every miss was signalled and explained. I left the test as it is.

## A backlog that was kept

`a_replica_catches_up_after_a_pause_a_partition_and_a_clock_step` failed once on a loaded machine. I misread which
assertion had failed, blamed a disk read that could delay the launcher's first fault, and moved that read. The design
review found the real cause, in 14 of 160 pauses under load: a process stopped in the middle of a poll marked its lane as
visited after it resumed, so the next poll saw no gap and read the stale backlog instead of discarding it. The lane now
keeps the time at which the poll began. The test is unchanged.

## Large shards

No case had a shard of over 64 loops, so the family `large-shard` was added. Its first version kept the period of 2 ms, and
7 of its 40 first seeds missed deadlines, up to 12 in a row: one with 129 loops and six with 255. The checker found no
violation, and put the misses under `slow_step` and `late_hop`. In the simulator 255 steps take 380 us, and a recovery ballot
leaves 400 us for steps and signing. So a shard of that size does not mask every fault at 2 ms. The family now has 4 times
the period and the delay bound, and still requires that nothing is missed.

The long campaign still failed 1 of 2,500 such scenarios, with 255 loops in one ballot, and the audit saw a liar cause misses
on one shard of 200 loops at 2 ms. Large shards had [gained nothing](overload.md) either, so the limit is 128 again.

### The longer period hid failures

With the limit at 128 loops, the family is back at 2 ms. It fails on 4 of 2,500 seeds, all with 128 loops: 1758, 1842 and
2145 miss 2,658, 15 and 1,200 deadlines with a recorded cause, and 403 misses 257 periods in a row, most without one.
`3674f1b` gives the same result for 403.

In seed 403, two commands reach one replica each, so the observations differ until the commands expire 256 periods later.
The one worker runs 128 ballots per period and falls behind. Admission then gives each loop one ballot in 8 periods. That
ballot decides the period observed 7 periods earlier, and the next period needs a ballot again, so no deadline is met although
the workers are mostly idle. The checker knows nothing of admission, and reports `unexplained`. The same file misses nothing
with 100 loops, 2 workers, a sensor delay of 300 us or no early votes, presumably because the first miss then does not occur.

I expected longer turns to be the fix. Admission was only one of [three causes](wasted-work.md).
