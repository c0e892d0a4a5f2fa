# Several loops in the swarm

**Problem.** A replica is one state machine per shard, so its masks and buffers can leak between loops. The swarm ran one loop.

| Option | Outcome |
|---|---|
| The network carries whole groups | Not built. A loop could then have no faults of its own, and every checker and attack would handle rows |
| The network carries single messages, and the recipient joins them | Chosen. Each delay is a hash of the time, the link and the group header, so loops with one network seed arrive together |
| Every loop of a large shard is simulated | Only in `wide-*`, with a fortieth of the schedules. One takes about 0.5 s, against 0.04 s for a single loop |
| Loops without input fill the shard | Chosen. They stall, cost little, and move the others across the words of a mask |

Noise for every loop after every poll did not terminate: each forgery causes a poll, so 2 loops multiply it. One random loop gets it.

| Bug | Found by | Needed several loops |
|---|---|---|
| `FETCH` named the carried value of an earlier slot. Each reply replaced the readings of the peer's observation, so ballots failed long after a stall | `links`, 1% of the schedules | No |
| A `FETCH` in a round went only to the silent peer, and a stalled slot's always fell into a round | `restart-async`, 0.6% | No |
| A repeated step whose readings were gone left the candidates, so one more could start | `slow-steps`, 0.2% | No |
| The fence guard ended when any loop voted. A backward clock step then let a stalled neighbour vote twice in a slot | `timeline-restart-cut`, 1 of 100 | Yes |
| Loops 32 apart shared a buffer for certificates, and interleaved parts displaced each other in every reply | `wide-partition` | Yes |

**Cost.** 16 schedules of each scenario take 65 s of CPU time in the dev profile, against 31 s for the old replica, which ran each
twice. Both were measured on an overloaded host. About half is spent in the replica, whose masks have 1,024 bits however few loops it has.

**Catching up in a large shard.** With 512 simulated loops, `wide-partition` exceeded the 50 periods for a rejoin: each `FETCH` brought 32
certificates, one per buffer, and its backoff was 4 periods. `simulate` with one such shard and a partition of 150 ms took 52 periods. A loop whose
certificate finds no buffer now asks again after one period, and the same run takes 29. More buffers would cost 1.2 kB per loop for a factor of 4.
