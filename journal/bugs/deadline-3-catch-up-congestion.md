# One replica's catch-up made every loop miss on slow links

An independent test of the network paused a replica for 150 periods, with 64 states of 16 kB, a period of 20 ms and links of 100 Mbit/s.
Every loop then missed for 70 to over 1,000 periods, and each peer sent 26 to 380 MB for 1 MB of state.

**Cause.** The replies to a window of requests took longer than a period to leave, and the peers' votes queued behind them. The
requester took them as lost and asked again. Loops that had caught up lagged by the queue's delay, and asked for another certificate outside the window.

**Fix.** A replica sends replies in bursts, with one pacer per peer for all shards. The next burst waits until the socket has no unsent
datagram, and three times as long again, because three peers share the requester's link. A burst starts at the size of one period's
readings or one datagram, grows while it leaves within Δ/4, and may split a certificate. The requester keeps its window while parts arrive,
halves it while replies wait for a period, and meanwhile asks for no certificate outside it. After two copies of all large states, a peer gets one
more per 32 periods, so that a queue which the sender cannot see drains.

**Failed attempts.** Pacing alone kept the deadlines, but the replica never rejoined if the queue was in the switch. The window then repaired that only for one shard. With split certificates,
a newer checkpoint restarted each reply for ever at 1 to 5 Mbit/s; a reply now sends more parts at once after its second restart.

**Tests.** `a_catch_up_on_slow_links_costs_no_deadline` and `a_replica_catches_up_behind_a_queue_that_its_peers_cannot_see`, for which the
simulator has links of limited speed. On real nodes in network namespaces, the case missed nothing after the pause, also with a switch queue of
128 kB and with fair queueing. A peer sent 3.1 to 4.4 MB in 150 periods, and 2.6 without a rate limit. No physical network card was tested.

**Cost.** One system call per burst, none in a usual period. On a slow link a rejoin takes at least 4 times the transfer of one copy: 20
periods in the case, and 106 at 25 Mbit/s, in simulation and without a miss.

## Several shards behind a queue that no sender sees

Each shard has its own window, so several shards overfilled such a link, and rejoined after about 125 periods or never.

**Cause.** A trace showed three copies of each certificate per peer. A window with room let a loop repeat its request after 2Δ, and a shard whose reply waited behind those of
others took it as lost. A loop that had caught up then lagged by the queue's delay, and got another certificate although the log was smaller.

**Fix.** The receiver can see the queue, because each datagram names its cause. While none arrives within a period, its windows are frozen, and it neither fetches nor proposes. Afterwards a loop asks for the log if that covers its lag, and a peer
that sends no certificate no longer skips the slots before it. This applies only to states of more than one datagram.

The first version restarted the window's timeout with each freeze. The peers of a stalled loop are often silent, so a lost request was never repeated; the swarm's `links` 7300048 showed that, and is now a test.

**Test.** `several_shards_catch_up_behind_a_queue_that_their_peers_cannot_see`. In simulation, 4 shards of 8 states at 50 Mbit/s rejoin in 17 periods after a pause, and in 28 after a restart.
It was not run on real links.

**Cost.** A lost request or part of a large state is repeated after 2 periods instead of 2Δ. One comparison per visit and link.

**Still open.** If three copies of all states take longer than the 24 periods that a log holds, the replica may never rejoin
(`known_issue_several_shards_exceed_50_periods_behind_a_queue_that_their_peers_cannot_see`), and other traffic on that link waits. That needs one window for all shards of a node.
With 8 shards at 12 Mbit/s, where hops exceed Δ in every period, the replica used to stay out. It now rejoins in 35 periods, but 23 of 960 deadlines are then missed
(`known_issue_a_rejoin_costs_deadlines_on_links_that_are_too_slow_for_the_delay_bound`). A queue that drops parts is not simulated. At 1 Mbit/s, one state of 16 kB cost one deadline, and 4 shards had not rejoined after 129 periods.

## The case of 12 Mbit/s depends on its seed

With the measured costs, seed 1 of that case missed nothing, and 3fca0125 took the bug as fixed. When the seed failed again, a larger state and the new recovery from stalls were suspected. But 8940238b fails as many seeds.

A trace shows the cause. The returning replica carries a contest through the slots of a log into the current one. Its peers then send statuses and `FETCH`es for slots that are merely slow, and fill each other's links.

| Version | Seeds | With a miss | Missed deadlines | Rejoin over 50 periods | With neither |
|---|---|---|---|---|---|
| 8940238b | 40 | 16 | 333 | 17 | 14 |
| ee4e065a | 40 | 20 | 228 | 3 | 17 |
| A: for 24 periods after a freeze, a late decision passes on no contest | 40 | 19 | 504 | 12 | 16 |
| B: in those periods, the first `FETCH` waits for 10Δ | 40 | 21 | 683 | 7 | 18 |
| A and B | 40 | 14 | 303 | 6 | 23 |
| C: during a backoff, each vote defers the `FETCH` by its interval, up to half a period | 24 | 4 | 31 | 9 | 12 |
| A, B and C | 24 | 0 | 0 | 11 | 13 |

None was kept. All three together end the misses, but more rejoins are late. C also delays the repair of lost votes in every loop, and that cost was not measured.

## Fewer copies: tried, and not kept

Two offers suffice, so a loop can ask the third peer only for its log. These are the periods of a rejoin in simulation, for 4 shards of 8 states at 25 Mbit/s, and the case of 12 Mbit/s with 16 seeds.
A rejoin of 53 or 83 periods had not finished when the run ended.

| Version | After a pause | After a restart | 12 Mbit/s: seeds with a miss; over 50 periods |
|---|---|---|---|
| Unchanged | 53 | 83 | 8; 5 |
| A window of 4, 2 or 1 loops per shard | 46 to 49, 41 to 50, 53 | 83 | 8; 5 |
| Shards request in turn, each 4 or 8 periods | 43 to 53 | 70 to 83 | 7; 0, and 9; 11 |
| Always two peers | 35 to 38 | 83 | 8; 0 |
| Always two peers, and a window of 4 | 28 to 31 | 42 to 46 | 8; 0 |
| Always two peers, and C | 37 to 48 | 83 | 4; 0 |
| After a freeze, a loop's first request goes to two of three leading peers | 53 | 83 | 8; 0 |
| That, and after a freeze a window of 4 | 34 to 36 | 83 | 8; 0 |
| That, with a window of 2 or 1, or with 8 shards | 53 | 83 | |

Only the fifth version repairs both cases. But it would omit a correct peer in two of three requests while another is down, and a fixed window would slow a rejoin on fast links; neither cost was measured.
The versions that act only after a freeze pass for one window and one shard count, which is no repair. None ends the misses at 12 Mbit/s.
The next attempt should combine two peers from the first request on with one window of bytes for all shards of a node.
