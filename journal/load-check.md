# The load check of changes

## The problem

`tests/load` checked faults, commands and programs, but no `apply`, liar, schedule, key, backup, pair or second network. Frame forwarding, substitutes, shared rounds,
spread checkpoints and receipts had been tested only by their authors. [Its README](../tests/load/README.md) now lists each promise with its rule.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How do nodes reach the proxies? | A file per node, as before; network namespaces; host names | Host names, which a preloaded `getaddrinfo` resolves per node. `apply` gives all nodes one file, and namespaces need root |
| Who lies? | The proxy, which would need the keys; the example `lying_replica` | The example. Its valid signatures count for a quorum, and nothing else that it sends is evidence |
| How is a worker stalled inside the actuator node's lock? | `ptrace` just after a tick; a device call that blocks | The device call. It always has the lock |
| How is a rule shown to fail? | Hooks in the checker, as before; edits of the record's files | Edits, for the new rules. A hook that forces the report shows less |
| Which clock status do the nodes see? | The machine's; a preloaded one | The preloaded one. The machine's was unsynchronized, so no run had ever used a time offer |

## Finds

| Find | Shown by | Result |
|---|---|---|
| With a native controller, every incoming member panicked in its first step, because a spare has no step processes to pass on | The first replacement | Fixed. The short form replaces a replica |
| A failed or skipped step gave a [receipt](receipts.md#failed-steps), so a short alarm could be lost | Reading, then 113 false receipts in 337 periods of the layout `failing` | Fixed |
| A replica that had an audit entry for some loops never copied it for the others | A command that a loaded replica got too late for 1 of 3 loops | Fixed |
| An `apply` that adopts a deployed controller replaces the rollback target | `set`, an unrelated `apply`, and `rollback` | A known issue. One field of the artifact is both the rollback target and the controller that a switch expects, so the fix needs a new format |
| The liar panicked on receipts | The first liar | Fixed |

A command needs only 2 replicas, and the others log none whose periods have passed. If one of the 2 loses its disk before the others have copied the entry, a liar can then remove it.
That takes two faults, so the checker counts a missing entry as a violation only if no replica has lost its disk since the command.

Without a find: a revocation during an outage that spans the start of a pending command, with synchronized clocks.

## Wrong guesses

- A replacement that waited for minutes at "copies the audit log" looked like a livelock under continuous commands. At a load average of 300 to 400, a write to tmpfs
  took over 1 s. With fewer runs at once, it did not recur.
- Two reports were faults of the checker: disks that were read after a `restore` had replaced them, and a checkpoint whose own step had failed.
- The short form failed once, because its liar had not started before its phase ended. The phase now waits for the liar's votes.

## Runs

All ran on a host with a load average of 70 to 400, for 110 to 130 s each, with programs, schedules and killed clients. A confirmed command counts once per loop.

| Replicas | Runs | Faults | Phases with changes | Killed `apply`s | Confirmed commands | Applications | Violations of safety |
|---|---|---|---|---|---|---|---|
| 7055a201, release | 19 | 762 | 93 | 123 | 22,064 | 1,284,432 | 0, after 3 false reports of the checker |
| fd496113, release | 10 | 417 | 35 | 42 | 22,124 | 1,270,139 | 0. Another program sent SIGTERM to 2 replicas |
| b24eac95, debug, with the clients of fd496113 | 13 | 528 | 38 | 52 | 22,811 | 1,262,786 | 0 |

The last row has every case but `memory`, which needs a release build and passed on the other two. In it, 160 of 639,599 deadlines within the fault limit were missed, all beside a
stall of the host or a late hop. The host stalled in 93% of those periods, so these runs say little about deadlines. In 5 runs, 177 rejoins of a loop exceeded their limit: the first of each run took
56 to 116 periods within the fault limit, and 252 past it. They have not been repeated on a quiet host. 84 commands were missing from the audit log after disk losses, which includes a `restore` on empty disks.
