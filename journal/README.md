# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry
describes the code at the time of writing, and later entries replace some of them. The [manual](../README.md#manual) describes the present.

## Agreement

- [shard-core](shard-core.md): a replica runs one state machine per shard, with votes as bit masks.
- [fast-path](fast-path.md): a period without a conflict skips the bookkeeping that it does not need.
- [readings-or-digests](readings-or-digests.md): the first round names frames by digest, and readings follow only on a conflict.
- [short-votes](short-votes.md): a vote may refer to its sender's observation instead of repeating it.
- [early-votes](early-votes.md): the actuator can count commits itself, which saves a hop and is off by default.
- [recovery-ballots](recovery-ballots.md): a recovery ballot starts as soon as ballot 0 cannot succeed.
- [late-decisions](late-decisions.md): a budget of late joins stops a liar from keeping one replica out of every period.
- [epoch-change](epoch-change.md): a new epoch with three signers replaces the degraded mode.
- [expiring-evidence](expiring-evidence.md): whatever a peer leaves behind expires, so successive liars do not add up.
- [rejoin-under-load](rejoin-under-load.md): requests starved the checkpoints of workers that were never idle.
- [rejoin-limits](rejoin-limits.md): a rejoin takes at most 50 periods at any step time, state size and shard size.
- [contested-candidates](contested-candidates.md): a slow step keeps its full time while one source is inconsistent.
- [mechanisms](mechanisms.md): a heuristic stays only if switching it off costs deadlines.

## Time and devices

- [timeline](timeline.md): periods count on a timeline that no clock step takes back.
- [replica-timeline](replica-timeline.md): only the replicas own that timeline, and it runs on their monotonic clocks.
- [loop-time](loop-time.md): UTC is part of a loop's state, and the timeline only orders periods.
- [stated-limits](stated-limits.md): why each assumption of the promises remains one.
- [several-devices](several-devices.md): sites with their own keys can share a shard.
- [device-pairs](device-pairs.md): two sensor nodes and two active actuator nodes, between which the equipment arbitrates.
- [two-networks](two-networks.md): each datagram goes on both networks, and a table of nonces discards the second copy.
- [redundancy-cost](redundancy-cost.md): the CPU time and latency of a second network, actuator node and sensor node.
- [device-nodes](device-nodes.md): sensors get a delay, and the actuator skips votes that it does not need.
- [long-runs](long-runs.md): what 30 minutes under random faults miss, and why.
- [device-throughput](device-throughput.md): what sensor and actuator nodes cost at thousands of loops.
- [cost-of-declared-rules](cost-of-declared-rules.md): the work and the memory that the rules for time, trips and commands add.
- [device-path](device-path.md): faster verification and hashing, signing before the decision, and what our own verifier gains.
- [critical-path](critical-path.md): where the microseconds of a period go, and the warm-up before the tick.
- [where-the-time-goes](where-the-time-goes.md): the phases of a period at full size, what the workers do meanwhile, and the causes of the tail.
- [foreign-devices](foreign-devices.md): Python nodes test the wire format from outside.

## Load and scheduling

- [baseline](baseline.md): how figures are taken, and the first version that worked.
- [workers](workers.md): a shard has a usual worker, and others take over only after a stall.
- [polling](polling.md): workers poll if each has a core, and sleep otherwise.
- [launcher-priority](launcher-priority.md): the launcher's sleeping workers get real-time priority.
- [slow-hosts](slow-hosts.md): misses on a slow host came from late frames and early takeovers.
- [overload](overload.md): why an overload outlasted its cause.
- [liar](liar.md): why a liar cost more than a crash.
- [wasted-work](wasted-work.md): retransmissions and a liar's excess are cut before they cost work.
- [excess-input](excess-input.md): authentic input must also be recent and worth its cost.
- [link-budget](link-budget.md): budgets per link bounded what a faulty replica can make a correct one do.
- [fair-queueing](fair-queueing.md): fair queueing replaces those budgets, so that a flood gets only idle time.
- [references](references.md): recovery ballots name the recipient's observation, and requests that a stall has outdated get no reply.
- [lockstep](lockstep.md): one digest per loop rather than per range, votes as bits, and what made a stall feed itself.
- [frames-on-demand](frames-on-demand.md): a loop in lockstep has no value and one hash, and a worker has one shard.
- [state-buffers](state-buffers.md): a profile of a replica, and why fixed state buffers per loop were not kept.
- [overload-after-stalls](overload-after-stalls.md): why a replica at half its capacity needs many periods to recover.
- [late-loops](late-loops.md): the measured costs of the simulator, and the bound on the work of late loops.
- [ballot-columns](ballot-columns.md): a first recovery ballot without relays and readings, and how an overload ends.
- [host-stalls-in-the-checker](host-stalls-in-the-checker.md): how `run` tells a stalled host from its own load.
- [signatures](signatures.md): the choice of signature, MAC and digest, and verification with tables.
- [hashing](hashing.md): how short messages are hashed and authenticated.
- [system-calls](system-calls.md): what a send and a receive cost.
- [empty-slices](empty-slices.md): empty slices are not passed to the C library.
- [startup](startup.md): what a replica does before it votes, and what it defers.
- [scale-out](scale-out.md): 10,000 loops on separate machines.
- [release-figures](release-figures.md): the measurements of versions 0.1.0 and 0.2.0, and of the peers.

## Controllers and equipment

- [c-interface](c-interface.md): a C controller exports one function that returns its description.
- [controller-modules](controller-modules.md): a WebAssembly module is rewritten so that each step starts from the same memory.
- [controller-identity](controller-identity.md): a controller is identified by its declaration and its code, without a trial run.
- [failing-steps](failing-steps.md): users' steps run in processes that a node can kill and replace.
- [tables-from-parameters](tables-from-parameters.md): a native table that follows a parameter is exact for one set, and refused for several.
- [mpc-step](mpc-step.md): the inverter solves its optimization exactly instead of iterating.
- [inverter-feedback](inverter-feedback.md): after misses, the inverter resumes from the actuator's feedback.
- [inverter-transitions](inverter-transitions.md): the inverter stands by without a command, and distrusts implausible readings.
- [trip-rule](trip-rule.md): only an actuator process that has kept running proves that there was no trip.
- [parameters](parameters.md): a step reads its loop's parameters from an immutable set beside the state.
- [forgotten-trips](forgotten-trips.md): after lost state the inverter assumes a trip, and a controller can report conditions.
- [sunspec](sunspec.md): a gateway on its own thread connects Modbus equipment by configuration.
- [sunspec-field-equipment](sunspec-field-equipment.md): the gateway never undoes a local action, and rides through short errors.
- [sunspec-commissioning](sunspec-commissioning.md): the gateway uses only commissioned equipment, and only `arm` enables or closes.
- [receipts](receipts.md): a gateway keeps an alarm until 2 replicas report the step that has consumed it.
- [iec104](iec104.md): a gateway to control centres, whose commands expire with the connection and never override an operator.
- [iec61850](iec61850.md): GOOSE and Sampled Values, pinned by declaration, and misses counted in a capture at the equipment.
- [traces](traces.md): the trace importer refuses what is ambiguous.
- [trace-channels](trace-channels.md): a trace can feed any controller, and can be a COMTRADE record.
- [trace-selection](trace-selection.md): columns are selected only by exact names, and COMTRADE data must match its configuration.

## Operations

- [backup-and-restore](backup-and-restore.md): a restore is a generation whose loops start tripped, under new bindings.
- [deployment](deployment.md): a replica is judged by the actuator and its peers, over a TCP management port.
- [false-reports](false-reports.md): gaps of a recording, slight loss, link outages and an actuator node's downtime are measured directly.
- [host-failures](host-failures.md): a node starts although the network, DNS or clock is not ready.
- [health-alarms](health-alarms.md): failures that were silent raise alarms.
- [dispatch](dispatch.md): an operator's command is an agreed input for which no period waits.
- [durable-commands](durable-commands.md): a command is confirmed once three replicas have saved it.
- [schedules](schedules.md): replicas offer a schedule's rows as frames, so no step reads an artifact.
- [operator-keys](operator-keys.md): named keys, and an audit log that no single replica can falsify.
- [switching-programs](switching-programs.md): one hash in the state for `set`, `deploy` and `rollback`, and how an edit of the file relates to them.
- [compare-and-swap-commands](compare-and-swap-commands.md): a command names the state that its sender has read, and only `reset` ends a trip.
- [pending-commands-and-stops](pending-commands-and-stops.md): no pending command evicts another, and `--safe-to-stop` counts lateness.
- [loop-identity](loop-identity.md): stored state is bound to a loop, a controller and a period.
- [descriptors](descriptors.md): ids are stable, and the operator signs each change instead of nodes inferring it.
- [live-changes](live-changes.md): new workers share the runtimes of the retained shards, and a removed loop is masked.
- [flight-recorder](flight-recorder.md): nodes keep their records in memory, and save only incidents.
- [fleet-at-size](fleet-at-size.md): 200 sites on one machine, 500 behind slow links, and a deployment in stages.
- [telemetry](telemetry.md): where samples come from, what 30 days cost, a replica's memory, incidents of one site, and fleets.
- [incident-retention](incident-retention.md): incidents are limited by bytes, and the more severe one stays.
- [missing-evidence](missing-evidence.md): a missing record or vote is reported as missing, not as an event.
- [log-thread](log-thread.md): a thread writes the log, so that it never blocks or ends a node.
- [crafted-recordings](crafted-recordings.md): reading a recording has a memory limit.
- [compression](compression.md): recordings are compressed by predicting each field.
- [replay](replay.md): `replay` and the HTML report reuse the checker.

## Checking

- [checker](checker.md): the checker streams, and judges deadlines only once the evidence has arrived.
- [record-runs](record-runs.md): records share a header per run, and name frames by a fast hash.
- [changes-in-the-checker](changes-in-the-checker.md): one cluster holds all generations, and a node without a shard counts as stopped.
- [checker-throughput](checker-throughput.md): checking 2,000 loops while they run.
- [tool-scaling](tool-scaling.md): how the offline commands scale.
- [verdict](verdict.md): the verdict names every miss, and the checker's allowances are listed.
- [strict-checker](strict-checker.md): in virtual time, only what a scenario injects excuses a miss.
- [unreplicated](unreplicated.md): the unreplicated baseline is outside the production replica.
- [swarm](swarm.md): seeded schedules check the protocol's state machines.
- [swarm-shards](swarm-shards.md): the swarm runs several loops per shard.
- [campaign](campaign.md): generated scenarios check the full stack.
- [audit](audit.md): independent audits of the promises.
- [load-check](load-check.md): the recorded load check covers changes, liars, schedules, keys and backups.
- [audit-timeline](audit-timeline.md): an independent audit of the replicas' timeline on daemons, and of the tests that changed with it.
- [audit-operations](audit-operations.md): an independent audit of failing steps, trips, the gateway and the changed tests.
- [audit-data-path](audit-data-path.md): an independent audit of standby copies, references, rule L and the own cryptography, and of the changed tests.
- [audit-stalls](audit-stalls.md): an independent audit with stalled workers in every node, and on separate machines.
- [design-review](design-review.md): a review of the layering and the vocabulary.
- [structure](structure.md): no import cycles in the tools, a build without fault injection, and a test suite that uses every core.
- [build-time](build-time.md): thin LTO is as fast as fat LTO, and the stages of CI run side by side.
- [second-review](second-review.md): a review of the protocol and test changes after 0.1.0.
- [safety-issues](safety-issues.md): the test or the stated limit for each safety issue of version 0.4.0, and the lines of each rule.
- [final-verification](final-verification.md): the counts and the failures of the last long runs.
- [mutation-coverage](mutation-coverage.md): the mutations that survived the new data path and timeline, and the tests that now catch them.
- [later-states](later-states.md): a new epoch from the state of a peer that is several slots ahead, and the actuator's longest interval between calls.
- [hosting](hosting.md): workers, shards and waiting from the work and the cores, and the hops that exceeded the delay bound.
- [worker-count](worker-count.md): three workers cover stalls, and a timed step decides about more.
- [data-path-columns](data-path-columns.md): results as rotating columns, the gain of each change, and why a replica stays above the floor.
- [stalls](stalls.md): a standby copy of each shard, so that a worker may stall inside the lock.
- [device-stalls](device-stalls.md): a substitute serves an actuator node's loops while a stalled worker has its lock, and the designs that were dropped.
- [many-devices](many-devices.md): 200 sites on one machine share device threads and rounds of agreement, and why batched sends gain little.
- [thousands-of-loops](thousands-of-loops.md): one shard per worker, the limit of one machine, and the work that sets it.
- [checkpoint-peaks](checkpoint-peaks.md): groups of 64 loops take their checkpoints in periods that are far apart.
- [replica-work](replica-work.md): each stage against the floor, what cache misses cost, and the first periods on 4 cores.
- [durability](durability.md): checks that a new epoch keeps confirmed commands, and the fault in rule L that they led to.
- [fuzzing](fuzzing.md): which decoders the fuzz targets reach, and the test of the portable code.
- [model](model.md): the TLA+ model of the safety rules, and what TLC has checked.
- [member-replacement](member-replacement.md): a model of replacing a member of a running shard, the faults that it found, and the three generations that implement it.
- [forgotten-resets](forgotten-resets.md): why a restart beside a liar loses no confirmed command, and the wrong clock that could.
- [stall-recovery](stall-recovery.md): the misses after a stall, a replica without frames, a flood beside a liar, and a first attempt against an overload that sustains itself.
- [overload-drain](overload-drain.md): why late loops finish their slots before they resume, and why backoff failed.
- [replica-memory](replica-memory.md): what a replica's resident memory consists of, and how a connection returns its pages.

## Rules from the bugs of cd37a280

- [abandoned-timelines](abandoned-timelines.md): A timeline that was ahead can be abandoned
- [applied-trips](applied-trips.md): An actuator node runs no state that lacks a trip which it has applied
- [audit-windows](audit-windows.md): Reading audit logs in bounded memory
- [bounded-backlog](bounded-backlog.md): Agreement does not outrun execution
- [changes-of-stopped-nodes](changes-of-stopped-nodes.md): `apply` converts no state that it has not seen
- [few-cores](few-cores.md): Six processes and the checker on 2 to 4 cores
- [fix-review](fix-review.md): What independent tests found in the fixes after cd37a280
- [grid-frequency](grid-frequency.md): The frequency from Sampled Values
- [history-repair](history-repair.md): Repairing the history
- [iec104-fields](iec104-fields.md): Which fields the IEC 104 gateway owns
- [last-steps-and-repeated-periods](last-steps-and-repeated-periods.md): Attempts at three limits: rolled-back steps, repeated periods and a shared clock error
- [management-reader](management-reader.md): Reading from replicas of which one may lie
- [module-tables](module-tables.md): Which tables a module's snapshot may hold
- [plan-lineage](plan-lineage.md): What a change is planned from
- [program-history](program-history.md): A program artifact records its history
- [quick-rejoin](quick-rejoin.md): Rejoins with 200 sites or an uncached module, and the cost of a live change
- [request-order](request-order.md): Receipts by digest, and the order of requests, in a state of the same size
- [resumed-replica](resumed-replica.md): The first periods after a stall
- [separate-sites](separate-sites.md): 200 separately wired sites at 2 ms
- [sunspec-write-rules](sunspec-write-rules.md): SunSpec: one rule for writes, one latch, one validation

## Bugs

[bugs/](bugs/README.md) has one note per bug: how it showed, its cause, the fix and its test.
