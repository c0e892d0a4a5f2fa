# With one replica down, a single lost datagram cost deadlines

An independent test of 9714d959 found it. With 1% loss between the other three replicas, 200 loops missed 7.1% instead of 0.03%.

**Cause.** [A new rule](../bounded-backlog.md) deferred every `FETCH` by a period if over 32 loops of a busy worker were undecided. One datagram has the votes of more loops than that, and 64 loops can make a worker busy.

**Fix.** Such loops ask after twice the shortest time that a recent decision has taken, which loss does not raise. Only loops that have already missed a period wait longer, from the second period of an overload.

**Test.** `a_lost_datagram_of_a_busy_worker_is_repaired_within_its_period`.

**Cost.** A shard whose decisions take over a third of the period repairs a loss too late for its deadline.
