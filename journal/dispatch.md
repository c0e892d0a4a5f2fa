# Operator commands

## Problem

A command written directly to each replica would arrive in different periods and make their states diverge. It has to be
agreed input, but no period may wait for it, and an Ed25519 verification (34 us) has no place on the 2 ms path.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The sensor node relays it as channels | Every foreign sensor node would need dispatch, and could forge a command |
| The signature travels in the frame and the step verifies it | 34 us for each candidate, and a liar's frames would buy verifications |
| A replica offers it as soon as it arrives | The arrivals straddle a tick, so most commands would contest a slot |
| Verify on a management thread, offer from an activation period (chosen) | The protocol already guarantees that a correct replica vouches for each decided frame. No rule changed |

## Details that mattered

- A command that reaches one replica contests every slot while it is offered, so the offer ends after 256 periods. In the
  simulator that costs no miss, also with a second replica crashed.
- The sequence number is in the replicated state, which a total outage can roll back. Replicas therefore also refuse a
  command whose activation has passed. What remains is a replay of a superseded command before its activation, at most
  60 s after it was accepted, to replicas that all lost their state in that time.
- The first client reported a refusal once 3 replicas refused. That can be wrong: near the activation one correct replica
  may accept, and a liar can refuse and still offer the frame, which makes 2. It now waits after any acceptance.
- The checker first took command frames only from the scenario, which catches a forged one. That cannot work for a
  deployment, so replicas also record each frame that they offer.

## Cost

Instructions of the simulator's thread under Callgrind: 64 inverter loops, 400 ms, one worker per node.

| Build | Instructions |
|---|---|
| df35950, before | 3,704.9 M |
| 9dff2bf, commands and ride-through, none used | 3,739.7 M (+0.94 %) |
| The same with a command in force on every loop | 3,748.2 M (+0.23 % more) |

Of the 34.8 M, 13.6 M are one more SHA-256 block per checkpoint, which Valgrind runs without the SHA extensions, and 3.2 M
are copying and hashing the larger state. 5.1 M are in `Program`. 12.9 M are in `advance_lane` and a function that is no
longer inlined into it; that part was not explained.
