# Independent review of the protocol and test changes after 0.1.0

By a reviewer model that wrote none of them. It covers the commits up to `3723ad4`, by reading and with the swarm.

## Protocol

No counterexample to a safety argument was found.

| Change | Attempt | Why it fails |
|---|---|---|
| Early ballots; not waiting for a non-voter | Use the start time or the voter list to form another quorum | Both change only when a round ends. It still needs 3 senders |
| A late quorum of observations | An earlier ballot decides, with an observer that has restarted | Its unknown status counts only beside those of both voters, and one of them is an observer. With a liar this is unsafe combination 2 |
| V's retry | Omit a status to hide a commit; prepare twice | Any 3 statuses are safe, and the first choice ends the retries |
| Short `COMMIT` | Pair it with another observation, through a restart, a fence, a push, a `FETCH` reply, a replay or another epoch | A correct replica has one observation per epoch and slot, and a slot that it may have forgotten is fenced. A suspect's dropped observation only leaves its `COMMIT` pending |
| | The sender commits another value than it observed | That takes a conflict, and then the `COMMIT` is explicit. This now has a scripted test and a mutation |
| Fast path | Vote while fenced, or count a vote for another value | Every change of the fence leaves it, and a bit is set only after a comparison |
| The actuator's suspect | Frame a correct replica | A dissent needs that replica's signature. Ignoring votes cannot add a quorum |
| Sensor delay | Move the fence or a deadline | It moves only timers |

Two defects broke the claim that the fast path changes nothing, in about 1 of 15,000 asynchronous schedules. Neither
affected safety, and both are fixed.

- Outside the fast path, a short observation stayed pending until the next pass of the rules. A second observation of
  its sender, or a command frame, could come first. It is now expanded when its last frame is stored.
- Leaving the fast path stored the local readings even if nobody had sent or observed them.

The exhaustive search runs neither short votes nor the fast path. Only the swarm, the campaign and scripted tests do.

## Tests, faults and checker rules

| Change | Verdict |
|---|---|
| `false_checkpoint` also answers `STATUS` | The fault is stronger, but **the test had become too weak**. With early ballots, forgeries take 965 us and silence 1,419 us. With the defence removed they take 1,147 us, which passed. The test now also compares with no fault (962 us), and fails then |
| Delays before time 0 are evidence | Less strict for the first 24 periods of `run`, and accepted: those periods now follow the rule of all others. A delay 25 periods old, one of the faulty replica, or one in `simulate` still explains nothing. That this caused the reported miss remains an inference |
| The alarm in the rolling restart | Stricter, and older than 0.1.0. The last log line must show the alarm cleared before the kill and raised after it |
| The checker releases a period's frames after reproducing it | As strict. Only a second slot for that period needs them, which is a violation by itself |
| The checker's caches, batches and sets of loops | As strict. The root cache compares every byte but the signature, which is still verified |
| The allocation test has 255 loops instead of 64 | Larger buffers. Its steady state now has short votes, and readings flow in its fault phases |
| The swarm | No limit changed at a sensor delay of 0. Each schedule runs twice. Three quarters use short votes, so the longer forms get fewer seeds |
| The campaign | Half of its equivocations now withhold commits, so the older liar gets half the cases. The step shrinks only by the new sensor delay |
| `has_quorum` in the test of early votes; mutations that follow moved code | As strict |
| Equivocation and replay with short votes | As strong: an equivocating replica always sends readings, and a replayed short observation is relabelled too |
