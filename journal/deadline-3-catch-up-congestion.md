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

**Still open.** A sender sees only its own host's queue. Behind a slower link elsewhere, each shard has its own window, so several shards
overfill that link. They rejoined within 100 periods on real nodes, and after about 125 in simulation, where no queue overflows. If three copies take over 32 periods, they may never
(`known_issue_several_shards_exceed_50_periods_behind_a_queue_that_their_peers_cannot_see`), and other traffic on it waits.
At 1 Mbit/s, one state of 16 kB cost one deadline, and 4 shards had not rejoined after 129 periods.
