# Commands as compare-and-swap writes

## The problem

Release 0.4.0 ordered commands by activation, sequence number and time of issue, and kept those that were not yet due in each replica's
memory. The client guessed from its attempts' times whether it might repeat one. Four bugs followed from that:

| Bug | Cause |
|---|---|
| A command with `--delay-ms 8000` ended a trip that was confirmed meanwhile | The later activation won, and the state did not know of the pending command |
| `dispatch` confirmed a command of which only the fallback took effect | The record had an effect period, whichever values the step got |
| A repeated trip took effect twice | Four later commands evicted its record, and a restart the replicas' memory of it |
| A `--sequence` counter could be locked out for good | Default numbers and explicit ones shared one order |

Earlier fixes had added an uncertainty to the time of issue, a second signature, a memory of answers and a recovery of pending commands from peers.

## The rule

A command names the version and the epoch that its sender has read, and at most 2 s of periods. Everything that it schedules is state. The client
learns the outcome only from states that 2 replicas report. So a replica may lose, replay or misreport anything that it holds in memory.

| Question | Choice | Rejected |
|---|---|---|
| The version | A hash chain over random ids. The state stores the oldest base and 8 ids, from which the 8 pairs follow | A counter repeats after lost steps. Stored pairs take 56 bytes more |
| A command that is due in an outage | One that has not entered the state lapses. A pending one starts when the loop resumes, since an outage must not change what is in force at a given time | Dropping late pending commands would let an outage cancel a curtailment |
| A replaced operator key | Replicas offer a frame that removes the former key's pending commands, except trips. Each entry has 4 bytes for its key | Leaving them gave a stolen key 60 s |
| Times in the frame | Periods from its first period, which the step converts with the loop's offset | With UTC in the frame, each correction of the offset would have to change the version |
| A delay of up to 250 ms | The frame's first period, so it needs no time | As a pending entry it would fail on every loop that has no UTC |
| Which values latch | The frame says so, and the replicas check and correct that | Asking the controller in the step let its crash block a trip |
| A scenario's operator | Ordered by id, without a base | Each simulated replica would read another state, and the checker could not rebuild the frames |

## The step under a trip

My first design never called the controller under a trip, so that no crash could block one. But the inverter then does not see the trip, and its
protection and its reconnection delay depend on seeing it; a controller's latching values would also lose their documented effect. Converting a crash into the trip
setpoints is unsafe, because a crash or a timeout depends on the host. A crash always ends the epoch, however. So a tripped loop skips its controller for the first 32 periods
of each epoch, which certifies and applies the trip, and a trip's frame needs no particular epoch.

The price: an ordinary command cannot rescue a loop whose every step crashes, because no first step of an epoch accepts one. `trip` and `reset` do.

## Costs

- The inverter's time and command parts take 559 bytes instead of 212, and a frame 102 instead of 49. A step without a frame reads 2 cache lines of them.
- A loop keeps 5 pending commands instead of 16, and of concurrent commands for one loop, each 250 ms accepts one.
- `dispatch --all` for 2,000 `droop` loops at a period of 40 ms, with all nodes on 4 cores of a busy host, took 0.66 to 0.80 s and one period in 5 runs of a development build.
  Release 0.4.0 took 1.55 to 1.94 s, spread over 2 or 3 periods. At 2 ms with 5 workers per replica, both versions overloaded a host of 32 cores before any command, so that case is not measured.
- The Rust client's `SignedCommand` could not stay, because nothing can be signed before the state is read.
- The commit that changed the rule deleted 3,174 lines of product code and added 3,313, including the conversion of old states, `trip`, `reset`, `--json`
  and pending commands in `status`. In tests it deleted 800 and added 738.

## Mistakes on the way

- The client asked the operator's build of a library which values latch. That started its warm-up steps, and a hanging step delayed the command past its timeout.
- Four refusals counted as final even if a replica's first response had been lost, although it might have offered that command.
- The load check found a command that was reported as refused, although its first attempt had been in force in the last step before a power loss. After a lapse or a
  new epoch, a request that does not succeed is now unconfirmed.
- The client predicted the step's answer on its base. A scheduled trip that started before the first period looked like an outdated base, and refused even a trip.
- A worker allocated the mailbox's copy of the commands with a loop's first certificate.
- A step started the commands that were due before it applied a revocation. A pending command of a replaced key so came in force after an outage. The revocation now comes first.
