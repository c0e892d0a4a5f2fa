# Independent audits of the promises

## First audit, for version 0.1.0

**Problem.** The checker shares its authors and its code with the system, and it excuses a miss or a slow rejoin that has
a recorded cause. The audit used only the binary, the docs and a checker of its own, written in Python from
`docs/wire-format.md` and `docs/recordings.md`. The source was read afterwards, to explain what that flagged.

### Promises and checks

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

### Runs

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

### Findings

| | Finding | Outcome |
|---|---|---|
| 1 | At 200 loops a restart takes 26 to 29 periods on a lightly loaded machine, and up to 97 on an overloaded one, mostly before the first message. `simulate` assumes 5 to 15 ms, and the checker excuses the start | Open; documented. See below |
| 2 | The export showed an application exactly at its deadline. It converted the time with the launcher's clock offset, which differs slightly from the actuator's | Fixed, `7f5a56d` |
| 3 | The actuator follows a backward clock step after 128 misses of any cause, and can then apply late in true time. The docs counted only misses that the step causes | Documented |
| 4 | The periods that a forward step of the actuator's clock jumps over have no `missed` line. The safe default is held from the first one | Documented |
| 5 | If the sensor node stalls during `divergent_sensor`, the export can print a frame that was never sent before the one that was | Documented |
| 6 | The error for a key of another fault kind lacked the value | Fixed, `cbc3bf3` |

A sensor node whose clock steps back by 30 periods sends those periods again with other readings. The replicas tolerate it.

#### Huge pages for a faster start: rejected

A replica of 200 loops touches 60 MiB of heap before it votes. Three restarts with glibc's huge-page tunable took 14 to 18
periods instead of 34 to 37, so `7f1d601` advised huge pages for the heap. That sample was too small. The suite then showed
rejoins of 146 and 149 periods, and ten alternating restarts gave:

| Pages | `rejoin_periods_max` |
|---|---|
| 4 KiB | 30, 31, 33, 36, 37, 40, 43, 45, 46, 48 |
| Huge | 13, 22, 27, 28, 32, 32, 32, 103, 150, 167 |

The kernel counted no compaction stall, so my guess is that the hypervisor has to back some free huge pages first. The
promise is about the worst case, so `e72e0dc` reverts it. Not tried: building the shards on several threads, or allocating less.

## Second audit, at `08c409a`

**Problem.** The fast path, short votes, early recovery ballots, longer suspicion, the actuator's suspects, the sensor delay,
large shards and the rules for overload came after the first audit. That one had also verified only 8 of 200 loops, and no
checkpoint signature.

### Method

The promises are those of the first table, and three more: an upgrade from `75e0dbc` misses no period, its files still
open, and service resumes after an overload. A new checker in Python reads `recording.bin` and the deployed nodes' segments
directly, for **every loop**. It shares no code with the project, but its record layouts come from `record/writer.rs`. It adds:

- The Merkle proof and signature of every recorded vote, needed or not. A correct replica signs only the decided value.
- The signatures, the quorum and the state digest of every recorded certificate, whose state the loop must have had.
- Each replica executes consecutive slots from a certificate that it installed. After a restart it signs nothing within
  its fence, and the actuator has no vote from it before it rejoins.

It detects each of 16 alterations of a valid recording, and two liars. Only the project's checker re-executes the step.
Both checkers depend on what the nodes record about themselves.

The suite has 51 scenarios of 1,500 periods, 38 of them within the fault limit, with most faults at period 650. To most of
the first audit's it adds the quiet liar, a repaired liar followed by a crash or another liar, late frames within a sensor
delay, shards of 100 and 200 loops, and overload alone, with a liar and with a restart. The new code did run:

| Feature | Evidence |
|---|---|
| Short votes | A wrapper around `send` counted 97 million short observations in the second pass at 20 ms, in 49 of its 51 runs |
| Early ballots | 2.5 million decisions of that pass needed a recovery ballot and came before 3Δ |
| The actuator's suspects | In `simulate`, it verified a liar's false vote about twice per loop in 850 periods |
| Fast path, longer suspicion, admission | With coverage counters and 6 loops, the suite runs 96% of the lines of `protocol` and `engine`: 96, 95 and 100% of these three files |

### One machine

Each `run` had a virtual machine with 8 AMD EPYC vCPUs to itself. It used 2 sleeping workers per replica, and all times
of a scenario scale with its period. Every run and every `check` exited with 0, and the two checkers agree on the counts of
applications and misses in each. The last three columns cover the 38 scenarios.

| Suite | Votes | Certificates | Missed | Runs without a miss | Longest rejoin |
|---|---|---|---|---|---|
| `simulate`, 200 loops, 2 ms | 35.0 million | 164,339 | 78 of 11.4 million: finding 8 | 37 | 15 periods |
| `run`, 200 loops, 20 ms | 33.9 million | 164,858 | 4.1% | 23 | 13 |
| The same, second pass, on other machines | 34.7 million | 164,771 | 0.16% | 32 | 7 |
| `run`, 200 loops, 10 ms | 33.1 million | 165,285 | 7.4% | 17 | 19 |
| `run`, 4 loops, 2 ms | 640,448 | 3,329 | 12.9% | 9 | 13 |

Most of those misses come from two of six machines, which lost 14 and 4% of their time to their hosts. The other four missed
at most 1.4% in any row. In the second pass, 9,501 misses are from one run on a machine that lost 6%, and 8,558 are finding 7.
In `simulate`, 2,000 random scenarios of 3 loops had no violation, and no miss in the 1,000 within the fault limit. There,
misses end within 13 periods of the end of an overload of 250 periods. A replica that restarted during one needed 213 to rejoin.

No run broke promise 1, 2, 3, 4b or 5a. The checker flagged one run of the first pass, for a vote on a period that had ended
before the replica rejoined. The record shows that it rejoined first, and then signed the right value 1 ms after that period's
end. The rule was wrong, so it now compares the vote's arrival with the rejoin. That recording passes it, as do the second
pass, a repeat of `simulate` and the deployments below. The other rows were checked under the first rule only.

### Separate machines

Two deployments ran side by side for 5,694 periods on six virtual machines with 4 vCPUs, with sleeping workers and chrony. The
network is tunnelled, so **the period is 80 ms**. Deployment A has 200 loops and Δ = 10 ms. `75e0dbc` created its keys, configuration and
data directories, and first ran all its nodes. B has 400 loops in shards of 200, Δ = 9 ms, a sensor delay of 8 ms, and short
and early votes.

| Event, in order | Missed periods, A | B |
|---|---|---|
| A's replicas are upgraded, 25 to 40 s apart. With 1 new, an old one is killed for 5 s; with 2 new, it is paused for 5 s | 0 | 0 |
| A's sensor and actuator nodes are upgraded | 1: the actuator's restart | |
| `short_votes = true` on A's replicas, one after another | 0 | |
| SIGKILL of one replica, and a restart without its checkpoints | 0 | 0 |
| Power loss of one replica for 4 s | 1, on 50 loops, with late hops | The same one, on 38 loops |
| One replica is cut off for 6 s; another is paused for 12 s | 0 | 0 |
| 2 replicas are cut off from the other 2 for 5 s | 64 | 63 |
| Power loss of all 4 replicas for about 6 s | 140, until a new epoch | 140 |

A single restart took at most 9 periods. Neither checker found a violation in 10.2 million votes and 40,026 certificates,
and both count 41,050 and 81,238 misses. The last power loss took the records of one period's decisions in A, so its 200
applications have verified signatures but no decision to compare with. The project's checker lacked records for 32,353 checks.

Three recordings of `75e0dbc`, of 8, 200 and 600 loops, give the same output in the old and the new `check`. For the loops
tried, so do `export` and `replay`.

### Findings

| | Finding | Outcome |
|---|---|---|
| 7 | One liar can make sleeping or hybrid workers miss deadlines, against promise 4a. See below | Fixed in `3889478`; see the repeat below |
| 8 | In `simulate`, a liar that equivocates, replays and forges costs one shard of 200 loops 78 of 300,000 deadlines at 2 ms. Hops between correct replicas exceed Δ. Shards of 50 miss nothing. At `b97a69b`, shards of 100 and 128 missed nothing either, and the report named `slow_step` as the cause, for a step of 1.5 us | Avoided: `0e5c648` limits shards to 128 loops. The cause `slow_step` was not rechecked |
| 9 | The long campaign fails on `large-shard` seed 1758: a recovery ballot on 255 loops takes hops of 1,000 us with Δ = 800 us, and 24 loops miss one period. With shards of 128 the same file misses nothing | Avoided by the same limit |

The swarm and the search pass. Against the earlier table, four maxima are worse: decisions under overload are up to 92 periods
apart instead of 83, and 139 instead of 136 with restarts; a restart with a replica down misses 93 instead of 91; and recovery
after a liar's removal takes 95 instead of 86.

#### A throttled link stops a sleeping worker from watching the others

With divergent sensors and a liar that equivocates, replays and forges, `run` missed 12,968 to 42,431 of 300,000 deadlines at
20 ms in each of 9 runs. Alternating with those, `75e0dbc` missed none in 6 runs, and 102, 1,108 and 52,107 in the others; the
last was not examined. `simulate` misses nothing.

My first guess was too few cores, but the nodes used 2 of 8. The late hops all took a little more than Δ, which suggested a
wait for the next timer. While one link is over its receive budget, `run_worker` sleeps without watching any socket, so
correct peers and sensors wait too. Missed of 120,000, with 200 loops:

| Variant | That liar | A liar that equivocates and floods |
|---|---|---|
| 2 sleeping workers | 6,449, 2,292, 9,560, 5,322 | 34,050, 28,250, 40,000, 33,400 |
| The same, with that sleep limited to 100 us as an experiment | 0, 0, 0, 0 | 3,750, 6,100 |
| The same at `75e0dbc` | | 1,200, 450 |
| 1 sleeping worker | 11,194, 8,749 | |
| 1 hybrid worker | 1,563, 3,115 | |
| 1 busy worker | 0, 0 | 0, 4,250 |

`75e0dbc` sleeps in the same way. Why it suffers less was not established: its liar is weaker, and its ballots have other
timers. `simulate` cannot show this, because it does not use `run_worker`.

### Repeat at `3889478`

Another auditor, who wrote none of the code, reran the same scripts on the binaries of this commit, with shards of at most
128 loops. **Neither checker found a violation.** Later commits, which split and rename source files, were not audited.

| Check | Result |
|---|---|
| The suite in `simulate`, 200 loops, 2 ms | 34.9 million votes, 164,504 certificates. No miss in the 38 scenarios within the fault limit |
| The suite in `run`, 200 loops, 20 ms, one pass on ten machines | 34.7 million votes, 164,997 certificates. 35 of the 38 missed nothing; the others 50, 50 and 130 of 300,000 |
| 2,000 random scenarios of 3 loops | None flagged |
| `swarm`: 236,400 schedules, and 960,000 asynchronous ones | No failure |
| `campaign`: 2,500 seeds of each of the 8 families | No failure. `large-shard` now draws 65 to 128 loops, so its seed 1758 is another scenario |

Not repeated: `run` at 10 and 2 ms, the campaign in the dev profile, mutations, fuzzing, coverage, the checker's self-test
and the old recordings. The exhaustive search was stopped unfinished after 4 minutes.

**Finding 7** ran on 13 virtual machines with 8 vCPUs, with divergent sensors and 2 sleeping workers. Only the project's
checker read these runs. A run counts as quiet if its host took under 0.48 CPU-seconds from it, a threshold chosen after
seeing the results. Missed of 120,000:

| Liar | Quiet runs | Other runs |
|---|---|---|
| None | 0 in all 13 | 0 in all 13 |
| Equivocates, replays and forges | 0 in all 15 | 0 in 11; 6, 42, 909, 1,340, 1,846, 2,000, 7,223, 14,120 |
| Equivocates and floods | 0 in all 13 | 0 in 4; 100, 100, 150, 150, 250, 300, 550, 550, 650, 1,300, 1,650, 2,550, 3,050, 3,200, 4,450, 4,550, 20,600 |
| The same at `75e0dbc`, alternating | 0 in 7; 100, 100, 100, 500 | 0 in 8; 50, six times 100, 150, 150, 550, 650, 750, 2,450, 3,298, 10,650 |

With one sleeping, hybrid or busy worker, 17 of 20 runs missed nothing, and the others 45, 50 and 100. The 30 s scenario
missed 0, 0, 0, 50 and 50 of 300,000. So the misses in every run are gone, although the unfixed binary did not run on these
machines as a control. Beside a liar, a stall of any correct replica is a second fault, which may explain the rest. But
under the flood this commit missed 44,150 in total and `75e0dbc` 20,098, in 34 runs each, and the cause was not established.

**Separate machines** ran deployments A and B twice, at 80 ms, B with shards of at most 128 loops. In the first run, A was
upgraded from `75e0dbc` node by node, without a recorded miss. Missed loop periods:

| Event | First run, A | B | Second run, A and B |
|---|---|---|---|
| SIGKILL of replica1, and a restart without its checkpoints | 0 | 0 | 0 |
| Power loss of replica2 for 4 s | 5,840 | 14,162 | 0 |
| replica3 is cut off for 6 s | 9,009 | 17,671 | 0 |
| replica0 is paused for 12 s | 23,642 | 41,457 | 0 |
| 2 replicas are cut off from the other 2 for 5 s | 12,838 | 25,200 | Not run |
| Power loss of all 4 replicas, until a new epoch, and one later period | 36,408 | 72,900 | Not run |
| Deadlines in all | 400,000 | 800,000 | 457,600 |

**The first run missed most periods in which a replica other than replica1 was down**, with late hops in each such interval.
The machine of replica1 lost 13% of its time to its host, and those of the others at most 2%. To test that explanation,
the second run used the machines that had lost least in the suite, which have 8 vCPUs instead of 4 and lost at most 3.4%.
The project's checker lacked records for 3,950 checks of the first run and 1,351 of the second.

## Third audit, at `31249c3`

**Method.** Longer leases, the claim on a lane, parallel start-up and the default sensor delay came after the last audit.
An auditor who wrote none of the code checked the same promises with the same suite and both checkers. The independent one
still detects its 16 alterations and two liars. **Neither found a violation.** The suite ran on one virtual machine with
32 vCPUs and a noisy host. The last two columns cover its scenarios within the fault limit, with 300,000 deadlines each.

| Suite, 200 loops | Votes | Certificates | Missed | Longest rejoin |
|---|---|---|---|---|
| `simulate`, 2 ms | 34.9 million | 164,504 | 0 in all 38 | 9 periods |
| `run`, 2 ms, 4 polling workers, one run at a time | 36.8 million | 168,858 | 16,945, or 0.15%; 0 in 25 of 38 | 35 with 2 shards, otherwise 24 |
| `run`, 20 ms, 2 sleeping workers, three at a time: the 19 with a flood, replay or divergent sensors | 13.6 million | 58,313 | 0 in all 17 | 3 |

Six virtual machines ran 200 loops from this `init` for 1,968 periods **of 80 ms**, with sleeping workers. No period was
missed through a SIGKILL and a restart without checkpoints, a power loss of 4 s, a partition of 6 s or a pause of 12 s, each
of one replica. Restarts took 4 periods. A 2-2 partition of 5 s cost 62 periods, and 6 s without power on all four cost 151,
until a new epoch. That took the records of the decisions behind 200 applications, whose signatures verify. The project's
checker lacked records for 15,500 checks.

All commands in the table of [the verification's page](../crates/verification/README.md) pass, with unchanged bounds, and so do 2,000 random
scenarios of 3 loops. Recordings of `75e0dbc` and `3674f1b`, with 8, 200 and 600 loops, give the same `check` output, and
the same `export` and `replay` for the loops tried. Not run: coverage, a rolling upgrade, and 2 ms on separate machines.

| | Finding |
|---|---|
| 10 | At 2 ms, a liar that equivocates, replays and forges cost 9,828 deadlines with shards of 100 loops, and 4,816 with divergent sensors. Four more runs of each, alternating with `3674f1b`, missed 0, 0, 3,673 and 8,798 against 63,880 to 155,308, and 92, 208, 314 and 32,945 against 752 to 21,652. Those of this commit that missed over 314 had lost at least 0.47 CPU-seconds to the host. So both cases have improved on a quiet host, but have little slack |
| 11 | The report attributes most of those misses to `slow_step`, although the scenarios add no step time. That cause includes the wait for a worker |
| 12 | The merged recording lists 11,400 misses as `unverified`. By the totals they are 57 of the 62 periods of the 2-2 partition, of which the checker is not told |

## Fourth audit, at `3ea74f0`

**Neither checker found a safety violation. With real processes at 2 ms, 11 of 41 scenarios missed deadlines within the
fault limit, against promise 4a.** Every such miss was signalled.

**Method.** Dispatched commands and host replacement had not been audited, nor had the limit on early `FETCH`, the pause of
an excessive peer and the new admission rule. An auditor who wrote none of the code ran a new independent checker beside the
project's, on every loop. It excuses no miss for a recorded late hop, and its self-test detects 35 of 35 violations. The 41
scenarios have 200 or 256 loops and 800 to 1,050 periods. Each ran once per driver, on a virtual machine with 32 AMD EPYC vCPUs.

| Suite | Votes | Certificates | Missed | Within the fault limit | Longest rejoin | Longest recovery |
|---|---|---|---|---|---|---|
| `simulate`, 2 ms | 13.0 million | 70,473 | 339,013 of 6,829,200 | 0 | 12 periods | 81 periods |
| `run`, 2 ms, 4 polling workers | 12.6 million | 63,631 | 527,738 of 6,829,200 | **189,667** | 31 | 81 |
| Six virtual machines, 200 loops, **80 ms** | 858,714 | 5,299 | 36,043 of 465,400, and 13,000 in the cold start | 0 | 4; 73 after an outage | 72 |

The six machines missed nothing when one replica's host was destroyed and replaced with a new key, nor through restarts on an
empty and a corrupt disk, a power loss, a partition or a pause of one replica. 5% loss beside a crashed replica cost 459
deadlines in 6.5 s, a 2-2 partition of 4.5 s cost 60 periods, and a power loss of all four cost 118, until a new epoch. Four
commands took effect in the confirmed period, and a replayed one was refused. The power losses truncated 7 recording segments,
so 1,200 applications have verified signatures but no recorded decision. The project's checker lacked records for 36,087 checks.

### Misses within the fault limit

The host took at most 0.03 CPU-seconds from each of these runs, so that does not explain them. To look for a regression, the
11 scenarios then ran three more times, alternating with `7445bf0`, under the project's checker only. Missed of 160,000, or
of 204,800 with shards of 128:

| Scenario | Loops per shard | Suite (most in a row) | Repeats | `7445bf0` |
|---|---|---|---|---|
| Liar, divergent sensors | 50 | 6,147 (13) | 967, 1,188, 1,618 | 2,946, 4,495, 708 |
| Quiet liar, divergent sensors | 50 | 1,835 (5) | 600, 2,600, 850 | 1,511, 950, 6,699 |
| Crash, divergent sensors | 50 | 750 (3) | 1,000, 300, 2,400 | 50, 399, 3,500 |
| Restart, divergent sensors | 50 | 100 (1) | 300, 0, 0 | 500, 701, 100 |
| Quiet liar, partial commands | 50 | 100 (2) | 150, 500, 450 | 50, 0, 1,119 |
| Pause, uneven load | 50 | 212 (3) | 0, 0, 0 | 150, 0, 0 |
| Liar | 100 | 980 (11) | 0, 0, 0 | 4, 88, 3 |
| Quiet liar, divergent sensors | 100 | 52,972 (48) | 67,144, 61,227, 67,838 | 125,329, 120,028, 128,648 |
| Pause, partial commands | 128 | 15,163 (49) | 22,212, 13,622, 15,248 | 26,194, 26,153, 21,888 |
| Crash, divergent sensors | 128 | 94,829 (57) | 101,180, 146,770, 105,258 | 131,424, 156,726, 178,944 |
| Divergent sensors, 2 replicas paused for 20 ms | 128 | 20,323; 16,579 (19) within the limit | 132,868, 128,207, 56,283 | 149,024, 157,120, 157,056 |

| | Finding |
|---|---|
| 13 | Shards of 100 or 128 loops that need a ballot in every period beside one faulty replica miss 33 to 72% of their deadlines. `simulate` misses none. Loops no longer starve: at most 143 misses in a row, against 699 at `7445bf0`, one of whose runs failed its own checker |
| 14 | Shards of 50 loops, below the documented limit of 66, missed 0.2 to 3.8% in all 12 runs with divergent sensors beside a liar or a crash. `7445bf0` is about as bad |
| 15 | `excessive` also drops a correct peer's traffic: 19 drops on the six machines, by a replica that was catching up after a restart or a partition, and others in the simulated overload. Those 19 cost no deadline |

### Verification

| Check | Result |
|---|---|
| `swarm`, 240,000 schedules each of `async`, `async-short`, `async-late-commits` and `delayed-async`, from seed 100000 | No violation. At most 7, 6, 8 and 7 missed periods; recovery within 9, 15, 24 and 11; 9 steps per slot |
| `explore --ballot-count 2`, and `--ballot-count 1 --input-count 4` | 76,235 and 7,334 states; no violation |
| `campaign --first-seed 2500 --scenario-count 800`, dev profile, all 8 families | No failure in 6,400 scenarios |
| `scripts/check-mutations` | All 112 caught, after `1ba44d0` repaired one patch and replaced 6 seeds that no longer caught theirs |

Not covered: 2 ms or a liar on separate machines, a liar beside a restart with real processes, ride-through, disk alarms,
more than 4 replica nodes, upgrades, old recordings, fuzzing and coverage. The independent checker does not re-execute the
step, and does not check that a replaced key is revoked.

## On the shard core

The harness was ported to the new messages, and got jobs for the age of checkpoints, saved periods, consecutive liars and several devices. Four runs
at `330b086` and one at `ab63361` (298 faults, 927,726 applications) found no violation. A run at `da7f50c`, beside the swarm and other tests, failed its check
for a device call in every period: in 4 of its deployments, within 1.4 s, one call covered two periods. Each actuator's own record has that signal 68 to 75 ms after
the tick of a 32 ms period, and one proxy measured a delay of 57 ms. So the processes were not running, and `docs/devices.md` specifies one call after a stall. The
harness does not excuse that, and was not changed.

Power loss on separate machines, at `b787378` with a period of 64 ms: commands were dispatched back to back while all four replicas lost power, 20 times, with one
disk wiped in every second round. Each time, `status` then showed the last confirmed command, or twice the unconfirmed one after it. An earlier attempt with 21 losses
also showed no lost command, but checked only 8 rounds one by one. Its script waited for a healthy status, which the drifting clocks prevented.
