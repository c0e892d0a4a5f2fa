# The verdict and the checker's allowances

## Problem

A run that missed 8.8% of its deadlines was headed "No promise was violated". That was true, since each miss followed a
late hop, but a reader took it for a pass. The checker also had allowances that the promises did not state.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Misses with a cause | Make them violations; or state them first | State them first. The promises allow them, and a busy machine would fail every run |
| The start of a process | Excuse it as a stall; or count it | Count it. One rule now serves `run` and `simulate`. Delays of the other nodes still stop the timer, and the verdict reports every rejoin over 50 periods anyway |
| The time between two replicas' faults | 24 periods; 4; or 8 | 8; see below |

Changing the constant alone would have changed nothing. A late hop explains the next 24 periods, so the faulty
replica's own late hops would have become evidence as soon as it counted as correct. That had hidden the backlog of a
flood: its last 5 misses were put down to `late_hop`. Evidence is now filtered per loop in the period in which it occurs.

The first guess was 4 periods, which is how long a replica suspects a proven liar. With it, 5 of 500 seeds of the campaign
family `moving-fault` missed deadlines. The one that was examined had a false vote for a slot that lay ahead, so the
suspicion began only when that slot was decided, and its misses ended 8 periods after the lie. With 8, 2,000 seeds missed none.

## Two accomplices

The campaign family `moving-fault` first let any lie follow another after 4 periods. 8 of 150 seeds adopted a forged
checkpoint, all with two accomplices whose offers of it were 4 to 19 periods apart. A replica keeps an offer for 32 periods,
so those are two simultaneous liars. The family now keeps accomplices 36 periods apart.

## A false violation of agreement

A replica's state was corrupted in slot 10, and a clock step restarted it. It replayed from slot 2, matched its peers for
4 slots and was trusted again, and then repeated the flip in slot 10. Only slots after the period of the corruption or
restart now restore trust.

## Tests on real processes

They had passed on one applied setpoint after the fault. At 50 ms with 16 loops they require every promised deadline.
They passed 6 times of 6 on 2 cores beside 2 busy loops, without real-time priority. A cold start takes over 3 s at that
period, so the four runs with one faulty replica share their time: 20 s in all instead of 32 s.
