# Who may serve a shard

## Problem

With one replica faulty, a stall of any core that a needed replica depends on is a miss. The design therefore asked for
workers that own nothing.

## Taking over eagerly is worse than never

The first version let any idle worker take a shard whose usual worker had not looked at it for 50 us. A visit with its
sends takes longer than that, so shards changed cores in most periods, and each move cost the cache. 200 loops with a liar:

| Takeover after | p50 us | p99 us | Missed ppm |
|---|---|---|---|
| 50 us | 528, 555, 496 | 771, 857, 665 | 2,833, 2,667, 1,000 |
| 150 us | 530, 538, 534 | 867, 926, 861 | 8,390, 9,817, 3,833 |
| Never | 457, 469, 434 | 629, 601, 567 | 1,500, 333, 0 |

150 us was no better because a worker did not renew its claim while it delivered step results. Since `706c8fc` the claim
belongs to the worker, is renewed at every poll and lasts about a delay bound, so only a real stall loses it.

## Takeover and repetition against owned shards

200 loops, one replica crashed, uneven load, runs of 12 s on a quiet host:

| Design | Commit | Missed ppm | Stale ppm |
|---|---|---|---|
| Takeover, and overdue work is repeated | `6cf23f7` | 0, 0, 0 | 41, 0, 0 |
| Takeover only | `ea945d7` | 0, 0, 0 | 0, 41, 0 |
| Owned shards | `f6ec2f9` | 0, 0, 0 | 84, 167, 0 |

This does not separate them: the probe saw no stall in those runs. The same three designs on the final code, alternating in
runs of 10 s on a busier host, where the probe lost half a period in 600 to 3,200 ppm of periods:

| Design | Missed ppm | Stale ppm |
|---|---|---|
| Takeover, and overdue work is repeated | 965, 0, 1,210 | 401, 100, 100 |
| Takeover only | 483, 450, 1,539 | 252, 50, 1,314 |
| Owned shards | 599, 399, 800 | 1,144, 698, 1,050 |

Takeover cuts the stale inputs to about a fifth, so it works in the sensor node. It does not measurably cut the misses. It
stays for the former, and because eager execution of a slow step needs it anyway.

I expected the runtime to decide the miss rate. So far [the liar's effect on the timers](liar.md) mattered a hundred
times more. What takeover cannot cover is a stall while the shard's lock is held, which I estimate at a tenth of a worker's time.

Injected stalls later showed that takeover works, and traces that it fired too early: [slow-hosts.md](slow-hosts.md).
