# An independent audit of the promises

**Problem.** The checker shares its authors and its code with the system, and it excuses a miss or a slow rejoin that has
a recorded cause. The audit used only the binary, the docs and a checker of its own, written in Python from
`docs/wire-format.md` and `docs/recordings.md`. The source was read afterwards, to explain what that flagged.

## Promises and checks

| Promise | Check on the export |
|---|---|
| 1. Two signatures; never a faulty replica's value alone | Each vote's statement, Merkle path and Ed25519 signature, with the manifest's keys; 2 distinct signers, or 3 with early votes; the value is what correct replicas decided |
| 2. One history | Equal period, frames, setpoints and state per slot; one slot per period; each decided digest is that of readings which a sensor sent. With one fault, `simulate` applies the setpoints of a run without it |
| 3. Order | Applied periods strictly increase, across restarts too |
| 4a. On time with one fault | No miss in `simulate` |
| 4b. Otherwise a signal and the safe default | Each application lies within its period; each period has one outcome; each miss holds the safe values |
| 5a. Certified checkpoint, no early vote | 2 signers; no applied vote between the creation of the process and its `rejoined` line |
| 5b. Rejoin within 50 periods | From the export's times, and `rejoin_periods_max` |
| Recovery past the fault limit | Each loop applies setpoints in the last 100 periods |
| Bounded memory | Resident sizes over 10 minutes |
| Commands and formats | 351 assertions on names, defaults, exit codes, errors, report keys, export fields, determinism and signals; one deployment on loopback |

Ten of those assertions alter a valid export, and the audit's checker detects each. With two liars, both checkers report
a false value. Not checked independently: the signatures of checkpoints, which the export lacks, and the step itself.

## Runs

The suite has 31 scenarios of 200 loops and 1,500 periods, with most faults at period 650: liars, a crash, a pause of 150
periods, each disk state followed by another replica's crash, partitions, two and four restarts, a restart with a replica
down, corruption and a crash, device restarts, clock steps, divergent and lossy sensors, a flood, congestion and uneven
load. Eight loops from all shards were exported, and all their votes verified. The 32 cores were shared, at load averages
of 9 to 66. Earlier rounds, from `6cf23f7` on, gave findings 1 to 6.

| Final round | Commit | Votes | Result |
|---|---|---|---|
| `simulate`, 31 scenarios | `7f1d601`* | 732,334 | With one replica fault no miss, and rejoins of at most 9 periods. After 2 to 4 restarts, 76 to 84 missed periods |
| `simulate`, 200 random scenarios of 3 loops (and 500 earlier) | `7f1d601`* | All | No miss within the fault limit |
| `run`, 31 scenarios | `7f1d601`* | 642,028 | 2 to 65% missed. Two rejoins of 146 and 149 periods: finding 1 |
| `run`, 31 scenarios, all times multiplied by 10 | `7f1d601`* | 735,928 | Rejoins of at most 8 periods with one fault |
| `run`, 19 of the scenarios, load average near 9 | `e72e0dc` | 448,156 | Rejoins of 29, 26, 29 and 28 periods (intact, empty, old, corrupt), and 7 after the pause. At most 0.9% missed with one fault |

\* Built before its rebase, so without `6f27bc9`, which changes only the summary line of `status`.

Every run exited with 0. None broke promise 1, 2, 3 or 5a. Findings 2 to 4 are the exceptions to 4b. In the earlier
rounds, at up to 98% misses, some loops applied nothing in their last 100 periods; none did so in the final round.

Ten minutes of `run` at `6cf23f7`, with 200 loops, hybrid polling, no recording and a flood throughout: no violation,
`memory_mib_max` 80.9, `memory_growth_mib_max` 0.5, and a launcher of 205.6 MiB at both 1 and 9 minutes. It missed 28.8%
of its deadlines, at load averages of 31 to 66.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | At 200 loops a restart takes 26 to 29 periods on a lightly loaded machine, and up to 97 on an overloaded one, mostly before the first message. `simulate` assumes 5 to 15 ms, and the checker excuses the start | Open; documented. See below |
| 2 | The export showed an application exactly at its deadline. It converted the time with the launcher's clock offset, which differs slightly from the actuator's | Fixed, `7f5a56d` |
| 3 | The actuator follows a backward clock step after 128 misses of any cause, and can then apply late in true time. The docs counted only misses that the step causes | Documented |
| 4 | The periods that a forward step of the actuator's clock jumps over have no `missed` line. The safe default is held from the first one | Documented |
| 5 | If the sensor node stalls during `divergent_sensor`, the export can print a frame that was never sent before the one that was | Documented |
| 6 | The error for a key of another fault kind lacked the value | Fixed, `cbc3bf3` |

A sensor node whose clock steps back by 30 periods sends those periods again with other readings. The replicas tolerate it.

### Huge pages for a faster start: rejected

A replica of 200 loops touches 60 MiB of heap before it votes. Three restarts with glibc's huge-page tunable took 14 to 18
periods instead of 34 to 37, so `7f1d601` advised huge pages for the heap. That sample was too small. The suite then showed
rejoins of 146 and 149 periods, and ten alternating restarts gave:

| Pages | `rejoin_periods_max` |
|---|---|
| 4 KiB | 30, 31, 33, 36, 37, 40, 43, 45, 46, 48 |
| Huge | 13, 22, 27, 28, 32, 32, 32, 103, 150, 167 |

The kernel counted no compaction stall, so my guess is that the hypervisor has to back some free huge pages first. The
promise is about the worst case, so `e72e0dc` reverts it. Not tried: building the shards on several threads, or allocating less.
