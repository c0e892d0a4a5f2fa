# Replacing degraded mode by a new epoch

## Problem

With 2 voters left, a restarted replica trusted one voter's `DECIDED` and voted in a slot that it had forgotten. Audits of 8c329d3
showed three consequences: a liar that claims to vote keeps the mode from starting, so a liar and one restart stall a loop for good;
a liar, a restart and a cut decide two values for one slot; and a replica votes before it has caught up.

The goals, in order: with one liar and no real restart no decided slot is lost; no value is forged; a liar and a restart cost at most
250 periods.

## Options

| Option | Result |
|---|---|
| Checkpoint the last slot, and join any `RESET` after 64 stalled periods (a 45-line prototype) | Recovers in 77 periods, but a liar that pretends to have restarted drops a slot that only a cut-off replica has decided. Rejected |
| Make the `RESET` a value of the stalled slot, with the restarted replica voting | Not built. It is degraded mode again, and the old epoch can run on beside the new one |
| Let a replica resume voting after a `RESET` that seems to have failed | Not built. The liar can complete the certificate later, and slots decided meanwhile are lost |
| Carry the committed value (rule N), with 3 signers | Chosen |

The observation that makes rule N small: if a replica claims a restart, then either it is the liar and every other peer can be believed,
or it has really restarted and the first goal does not apply. So one peer's word is enough to keep a slot. Only validity needs more, and
the replica's own frames supply it.

There is no leader and no relay round. A liar can show each replica another credible commit, so attempts leave out one replica in turn.
Removing that rotation is the mutation `no-replica-left-out`.

## What the swarm found

- **Two states in one new epoch.** A slot with only a carried value counted as unused, so the fast path resumed and ran the carried step on
  the local frames of another period. That result was later reused for an equal decided value. 2 of 21,600 schedules.
- **A starved step.** Selecting candidates again dropped the queued carried step. The comparison with and without the fast path showed it.
- **A paused replica waited its own 64 periods** although its peers had long signed: 71 misses and more. It now takes the word of 2 peers.
- **That shortcut then skipped the first rotation,** so a restarted replica took a single offer too early, and stolen signatures forged a
  state beside one restart. 2 of 600 schedules. The level now counts from the replica's own first attempt, and a replica does not vouch for
  a state that only one peer offered.
- **A replica's own prepare did not count.** It had prepared the value from a peer's readings, so it lacked the frames, and the other
  supporter was the restarted replica. Its own prepare already proves that a correct replica received the frames.
- **Two checkpoints one slot apart.** The liar let only A decide the last slot, and cosigned the idle checkpoints of A and of B. Each
  replaced the common one, so lagging C found one voucher for each and never caught up (`links`, seed 2). Two correct replicas are always
  within one slot of the last decision, so it is enough that A also vouches for the state before its last slot. The executor keeps that
  state by rotating one more buffer. Keeping the older certificate on offer would have doubled the transfers.
- **A signer that would not vouch.** A restarted replica signed a state on one peer's offer, and the liar showed the certificate only to
  the third. Nobody else could adopt it, and the two that remembered their votes were now in different epochs (1 of 348,400 schedules).
  The signer now vouches once a second peer lists that state.
- **A decision just after a signature.** One replica signed, the others decided one more slot with the liar, and then all waited another 64
  periods: over 70 misses in 1 of 348,400 schedules. The first fix ignored the lagging peer that had made it sign. That moved the failure to 4
  other seeds, because the cause was the wait. A stall beside a signer now needs 32 periods, and the maximum fell from over 70 to 48.

## What an audit found

A `REPORT` had no date. On real daemons, a proxy repeated the reports that two correct replicas had sent at the cold start, during a
partition beside a liar. Fewer than 2 replicas then seemed to remember their votes, and all 20 loops lost applied slots without any
restart. The swarm's network duplicates messages only within a few periods, and its schedules have no cold start. Every other message of
a correct replica stays true for ever; this is the only one that describes a passing condition. It now names its period, and the swarm
repeats such reports.

## What it costs

- Two restarts, or a restart with one replica down, now start an epoch: 71 to 98 misses, about as before, and no slot is lost, but the
  controller sees `is_state_lost`.
- A liar that pretends to have restarted can draw one correct replica into signing during a long outage. The change must then finish, with
  up to one rotation. After the outage that costs up to 48 misses where a liar without reports costs 21. Attempts every 4 periods would
  halve the difference, but with hops of 5 periods a replica would sign the next attempt before the last is complete, and be fenced in the
  epoch that it starts. The `pretender-*` scenarios hold this to its own limit, and the older scenarios keep theirs.
- Crashes alone can now stall a loop: one replica down, one restarted, and a third that lags or lacks the frames. Degraded mode recovered
  from that by believing the only replica that had the slot. From the outside it cannot be told from a liar's forgery or, with the roles
  exchanged, from a pretended restart, so the first two goals require the stall. About 1% of the `restart-down` schedules, whose links lose
  up to 80% of the messages, end this way, and none with consistent sources and timely links.
