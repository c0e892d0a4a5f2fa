# Evidence from peers expires

## Problem

The fault limit is one replica at a time, but what a replica had sent stayed valid for ever. One replica signed a false checkpoint and was
repaired; 950 periods later another added its signature, and all adopted the certificate. A signature for a distant slot blocked its signer
until the receiver restarted. Votes for the next 32 slots made a flood cost deadlines for 32 periods after it had ended.

## Certificates

| Option | Result |
|---|---|
| Two offers of the same certificate | Chosen, with two additions. A replica is its own second voucher for a checkpoint that it computed or a `RESET` that it signed. A stalled replica lists its last 4 checkpoints, because a liar can leave the two correct peers of a lagging replica with different certificates |
| Signatures that name a period and expire | Useless: the liar signs for future periods in advance |
| The second-newest disk at a cold start, confirmed by the newest | Not built. Disks differ by 125 periods or more, released files hold no history, and one intact disk would no longer suffice |
| An unpredictable value in the state, so that signatures made in advance are worthless | Not built. It would end stolen signatures at a cold start, but not a stolen key, and whoever can sign at will has the key |

So one case remains. When fewer than 2 replicas remember their votes, a restarted replica takes the newest certificate from a single peer.
Nothing distinguishes the only intact disk from a liar with an old signature of another replica. The swarm's `unsafe-combination` shows the
forgery, and only replacing the key ends it.

The first version kept an offer for 32 periods. With 10 periods between a repair and the next liar, 21 of 200 `moving` schedules forged a
state. A repaired replica's first `FETCH` now withdraws its offer, and a running loop stores no reports. Full-stack runs then
still forged a certificate in 8 of 150 seeds with two accomplices less than 32 periods apart, because a replica that is repaired without
a restart sends no `FETCH`. An offer now vouches for 8 periods. It keeps 32 only where a restarted replica has no other source.

## Votes

Each slot takes a period, so a vote for a slot more than 2 beyond what the clock allows is dropped on arrival. That bounds the life of a
vote in a running loop to 3 periods without any timer. A stalled slot drops its peers' votes once per 32 periods, between two long
ballots. Dropping is the same as loss, so it needs no new argument for safety. It does cost time: the first version dropped them just before an
attempt at a new epoch, which then lacked the `DECIDED` that it should carry. They are now dropped just after one.

Signatures are ordered by their period, which cannot be in the future, instead of by their slot, which a liar chooses freely.

## A lie that the network holds back

An audit held a liar's `REPORT` for 300 periods and delivered it beside the next liar's offer, which forged a state. A date does not
help, since the liar can write a later one, and the same works with a `DECIDED`. Only a challenge from the receiver in every datagram
would bound the age of a lie. That adds a round trip to every rejoin and a limit on the delay, so it was not built. The assumption
instead counts a liar as faulty until its last lie has arrived.
