# A rejoin while no worker is idle

## Problem

`many_sites_rejoin.py` once saw no vote of the restarted replica for 20 s. It restarts one replica of 200 sites, whose 13 shards keep 2 workers per replica almost always busy.

The first guesses were wrong: a port, a lock or a file that the kill had left. In 900 rejoins at 20 ms, with about as many further kills at random times of the start, no process exited.
At 2 ms on a quiet EPYC host, about a tenth of 449 rejoins took 200 to 2,841 periods. The replica ran, and its 3 peers voted in every period.
With one worker per peer it never rejoined.

## Causes

1. **Requests starved the checkpoints.** A worker takes the background work with the earliest time. That of a reply is when its budget became ready, 16 periods or more in the past, and within
   a visit replies came first too. The restarted replica repeats its requests, so its peers signed late, and the log of 24 slots had moved past their last certificate.
2. **A worker that was never idle did one piece per period,** however many shards it had. The checkpoints of 13 shards alone need 0.8. Each peer thus reached a shard at another time,
   and a certificate counts only if two offer it within 3 periods.

## Rules

Checkpoints that are 2 periods overdue precede all other background work. A worker that has not been idle for a period gives background work a quarter of its time.

Periods until the first vote of the first shard, and until five later shards have voted, as median and maximum. Each row is one run of 9 to 12 s, with 2 to 14 restarts. The build was
a test build at real-time priority, on a host with a load average of 200 to 450. A wait for the later shards ended after 1,000 periods.

| Rule | First shard | Later shards |
|---|---|---|
| Neither | 68, 1,460; 4,195, 4,195; 698, 3,382 | 199, 1,000; 1,000, 1,000; 774, 1,000 |
| Only an eighth of the time | 294, 322 | 1,000, 1,000 |
| Only due checkpoints first | 158, 409; 61, 363 | 138, 1,000; 150, 376 |
| Both, with an eighth | 57, 67 | 111, 396 |
| Neither, alternating with the next row | 93, 547; 154, 443; 453, 792 | 612, 1,000; 367, 1,000; 521, 1,000 |
| **Overdue checkpoints first, and a quarter** | 60, 77; 65, 95; 68, 79 | 92, 339; 95, 170; 101, 190 |

## Not kept

- *Checkpoints first as soon as they are due.* After a stall of 30 periods, one worker with 200 loops then missed 36 periods in simulation, where 34 are allowed.
- *The lowest shard first,* or an order that rotates with the clock, so that all peers serve one shard together. The first gave 6 to 7 times the misses in two simulated cases. The second gained in one real run and lost in the next.
- *The share also while a worker has short idle times.* No gain on real nodes, and up to 9 times the misses in simulation.

## Cost

A worker without idle time has a quarter less for its deadlines while a peer catches up. With 13 shards on one simulated worker, a restart cost 54 misses instead of 88 just below its capacity, and 1,593 instead of 2,393 above it.
In another case it cost 346 and 540 instead of 352 and 174. These figures are from the version that put all due checkpoints first.

## Test

`a_replica_rejoins_many_shards_while_no_worker_is_ever_idle`, with a mutation for each rule. Without the share, the replica does not rejoin. Without the order, checkpoints are signed 14 periods late.

## No cause of the collapse on 4 cores

In three alternating runs of one build, 200 loops beside a liar missed 1.0, 2.3 and 0% without the two rules, and 2.3, 0.1 and 0.3% with them. 280 and 340 loops missed over 98% either way.
