# One period's critical path

## Problem

Beside a quiet liar, one loop took 173 to 191 us from the tick to the application, and a program that runs only the unanimous
path 124, 133 and 191. All figures are from a Zen 3 virtual machine, with at most 0.2% of the time stolen.

A temporary trace of the calls to the `Host` showed that a replica hardly waits for a peer. On loopback its sends take as long as the
others' take to arrive, so the path is one worker's processor time. Typical medians, in us:

| Part | 1 loop | 200 loops in 3 shards |
|---|---|---|
| Until the second replica has the frames | 15 | 53, of which recording them 11 |
| Reading and observing | 12 | 43 |
| Two rounds of 3 sends | 38 | 42 |
| Steps, reads and visits | 37 | About 105 |
| Signing | 14 | 25 |
| Sending the vote | 7 | 10 |
| The actuator node, from the second vote | 21, of which verification 16 | 30 to 45 |

With sends of 4 us, reads of 1, a signature of 10 and a verification of 10, the roofline for one loop is about 65 us.

## Changes

Runs differ by 20 us, which is more than any change gains. So the variants alternated within one run, every 3 periods. The table has the
rise of the median when one change is switched off, in three runs of 3 s.

| Change | 1 loop | 200 loops | Kept |
|---|---|---|---|
| A datagram to the worker itself before the tick, which loads the kernel's code | 6, 5, 5 | 7, 8, 5 | Yes |
| The record ring's next period is loaded before the tick | 1, -2, 0 | 8, 13, 9 | Yes |
| A worker without a lane polls every Δ/10, or when it is woken | 8, 2, 5 | Has none | Yes |
| No `PAUSE` between the polls of a worker with a lane | 3, 0, -1 | -3, 3, 2 | Yes; it is less code |
| No second poll after a read, unless a timer is near or a burst incomplete | 11, 8, 5 | 6, 17, 10 | No |
| All five | 16, 18, 20 | 25, 33, 29 | |

The build without the second poll failed `a_restarted_replica_sends_no_vote_before_it_has_caught_up`: the first vote came one slot later
than expected. The cause has not been found.
Polling every Δ instead of Δ/10 gained 3 to 9 us more, but could delay the alternatives of a slow step.

Three more changes were isolated in test programs. A *round* is 3 sends and 3 reads in each of 4 processes.

| Change | Before, us | After |
|---|---|---|
| A single datagram is sent without segmentation: a round | 18.0, 22.9, 20.5 | 17.6, 22.3, 20.0 |
| `poll` instead of `epoll`, for a busy worker with one lane: a round | 17.6, 22.3, 20.0 | 14.9, 19.6, 18.2 |
| Carries beyond the lowest word take a branch: a verification | 10.6, 10.0, 10.1 | 9.3, 9.0, 9.2 |
| The same with `MULX` | 9.3, 9.0, 9.2 | 8.9, 8.7, 8.8 |

## Not kept

| Idea | Result |
|---|---|
| A signature or verification before the tick, to load its code; prefetching 16 table entries ahead | No gain |
| Affine table entries | 0.7 us per verification, for a slower start |
| Signing only after the decision, which saves a visit | 4 to 5 us slower |
| Sending the signature's commitment ahead, and its response after the decision | Not built. It saves half of a verification, and adds a send of about that duration |
| Alternating 13 variants in every period | It seemed to understate each gain, probably because a variant's code was cold |
