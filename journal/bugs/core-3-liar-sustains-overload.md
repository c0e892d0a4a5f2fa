# After one short pause, a liar made every loop of a shard miss every deadline

An independent test of cd37a280 found it. The hosts were idle, the shard had over 32 loops, and a correct replica paused for 2.5 periods. The liar then sent two
observations of the previous period in each period, and all loops missed until it stopped.

**Cause.** In an overload, a loop that decided late waited for the next tick, and skipped no period after a ballot. Neither rule had an end. The liar made the waiting
loops adopt the period that they had let pass, so they decided late again, which kept the overload active. [The usual rules](../late-decisions.md) have a finite tolerance for that reason.

The seeded test found the same mistake in a third rule. The later cutoff for frames was renewed by the misses that it caused, if a source's frames arrived between the two cutoffs
beside a liar: 251 misses after a short asynchrony.

**Fix.** The three rules need a busy worker, and apply to 4 late decisions of a loop. They return only after a period that all correct replicas have joined in time, or after 8 late decisions under the usual
rules, which a liar does not cause alone. The drain, which made loops wait for up to 24 periods, is deleted. [The design](../bounded-backlog.md) has the options.

**Test.** `a_liar_sustains_no_overload` runs the swarm's `wide-*lockstep-*` scenarios, whose liar observes true values too late. Before the fix, 39 of 1,600 schedules exceeded 11 misses.
`late_loops.rs` of the protocol tests each rule.

**Cost.** A real overload with over 4 late decisions in a row has up to 8 under the usual rules, with more ballots.
