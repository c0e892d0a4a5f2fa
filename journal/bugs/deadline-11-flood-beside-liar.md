# A flooding replica costs deadlines in the loops of another liar

**Still open.** The journal named it, and an independent test of deadlines showed it on real processes: replica 3 sends 1,024 variants in loops 0 to 31,
and replica 0 lies in loops 32 to 63. Each loop has one faulty replica, yet nearly half of the deadlines are missed.

**Cause.** Loops 32 to 63 need the true votes of replica 3, which share its worker and its links with the flood.

**Failed attempts.** Each row is one run of the case, with 32,000 deadlines, in the dev profile:

| Change | Missed |
|---|---|
| None, and 3 variants | 0 |
| None | 15,680 |
| A flooded link is never discarded | 15,456 |
| No shares: all input is urgent | 15,232 |
| No shares, and a peer's observations and readings are skipped after 8 groups per slot | 15,808 |
| None, with a shard and sockets for each half of the loops | 15,552 |
| The same, with 2 workers | 11,296 |

Neither a more generous receiver nor separate sockets help, as in [earlier simulations](../campaign.md). A receiver cannot make a replica send in time whose own
worker is busy with a flood. Only a process and a host per loop would separate the loops.

**Test.** `tests/known_issues/deadlines/flood_beside_liar.py`, an expected failure.
