# Audit of the replicas' timeline

An auditor who wrote none of the code checked the timeline, fair queueing, the new rejoin path and the digests of observations, from `3b5d93a` on.

## Method

Four deployments of daemons ran on loopback, each with 2 sites of 16 loops in shared shards and **a period of 24 ms**, at load averages of 25 to 40 on 32 cores.
A proxy captured the votes, and lost, delayed or repeated datagrams. A preloaded library stepped each node's wall clock, and gave it a new uptime and boot id
for a reboot. The devices logged every call with the true time. A controller in C put its input, its command and a hash chain of its state into its setpoints.
Commands were dispatched throughout. The checker reads only the capture and the devices' logs. The scripts are not in the repository.

| Deployment | Faults |
|---|---|
| Replicas | One at a time: restarts on intact, old, empty and corrupt disks with wrong clocks, pauses, cuts, slow links, repeated datagrams, corrupted steps; steps of all clocks |
| Devices | One site restarts with clocks from 1979 to 2099, pauses, or has bad links, also while replicas restart. The other site must not notice |
| Replay | An actuator node restarts with its clock behind by as much as its votes are late or repeated; the replicas reboot ahead by as much |
| Outages | All nodes down, with and without reboots and right clocks; two empty or old disks; a 2-2 partition; three pauses; loss on all links |

| Promise | Check |
|---|---|
| 1 | Two replicas' verified signatures of the applied value reached the actuator node before its call, and one is of a correct replica |
| 2 | Correct replicas sign one value per epoch and period; the states form one chain; a reading of age 0 is what the sensor read under 3 periods earlier |
| 3 | Applied periods increase, across restarts |
| 4 | An application is within a period plus Δ of the voters' tick, in true time; a miss holds the safe setpoints |
| 4, on time | Within the fault limit at most 5 misses in a row and 2% in all, and no gap of over 7 periods between device calls. This is looser than the promise, because the machine was shared |
| 5 | A repaired replica's first vote is within 50 periods; control resumes within 250 |
| Commands | A confirmed command is in force from its period on, through every outage; a timed one follows true time |

On `27da34a` it reports 528 applications out of order, 4,742 late ones, commands that another site's clock expired, and rejoins of up to 1,494 periods.
After the fixes below it reports no violation in 54 phases, 777,929 votes, 178,661 applications and 159 confirmed commands. It counts 54,523 misses, none of them among the
127,430 deadlines within the fault limit, and a longest rejoin of 14 periods. An earlier run missed 640 of those, 16 periods of them while frames reached the proxy up to 10 ms late. The proxy now has the nodes' real-time priority.
A repeat after the last fix also had no violation, and missed 53 of 134,158 such deadlines, in 3 single periods.

In `simulate`, the four cases of clocks give their expected results. So did 460 random variants with 1 to 5 devices, offsets of either sign from 1 us to a day, four restarts
of replicas and then a crash, a pause or a liar: the healthy device missed nothing but its own restarts. The five cases on daemons also give theirs, four of them with a second offset or delay as well.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | A replica that starts with its clock ahead while its requests are slow takes a time that is ahead. After the repair it waited 48 periods to go back, so it rejoined in 69 periods on daemons, and in up to 73 in `simulate` | It goes back at once if all 3 peers exclude its offset: at most 17 periods in 40 variants |
| 2 | Dispatch added the last published shift to a fresh reading of the wall clock, which is wrong from a step until a worker's next visit. In a leap second, replicas accepted a command for periods that had passed, and it never took effect | It uses the monotonic clock |
| 3 | Two replicas with empty disks and clocks behind stayed tentative beside a third, for as long as the shift and while the fourth was down. `27da34a` missed 75 periods there | A tentative replica counts offered certificates: 78 periods |
| 4 | A replica that restarted without a boot followed two such peers back to periods that it had used after its last write | Its time at the start is its minimum |
| 5 | If the timeline goes back during an outage, the checker reported a false `stale_feedback`, because its queues assume increasing periods | An unmatched frame of a reused period counts as unverified |
| 6 | A replica keeps an error of up to about Δ that its wall clock had at its start, also after that clock is stepped to the right time. Two replicas' ticks were 1.2 Δ apart | Open. It cost no deadline in `simulate`, but uses up slack |
| 7 | `saving.rs` compares certified periods with the wall clock's period at the start, so a negative shift postpones the retirement of earlier layouts | Open; read in the code, not reproduced |

Reading `digests.rs` and `tally.rs` gave nothing. A digest becomes a vote only through a value with that digest, and a liar's whole value can replace only its own digest.

**Reused period numbers are inherent.** Nodes that have all lost their memory, with clocks that are behind, cannot tell that from a first start. A period on the actuator node's disk would
only add that disk to the list, and would stop the site until an operator deleted it. Old votes cannot count, because they have another timeline id. The manual's condition was too narrow, though:
three such replicas suffice, or two and a liar.

## Review of the changed tests

The replacements that the other entries list are as strict, or their mechanism is gone. These were not, and were restored:

| Lost | Restored as |
|---|---|
| Old clock messages, repeated to running nodes | `old_or_slow_messages_move_no_timeline` |
| Clocks that differ by parts of a period, beside a liar | The test of the same name, which also requires that the replicas stop moving |
| In the swarm, a restart with an empty disk kept the saved timeline. No entry said so | The scenarios `timeline*-empty`, which led to finding 3. With the fourth replica down as well, a stall can last 2 s, so that case is a test in `simulation` |

Half of the campaign's seeds now run without receive offload, and there shards of over 80 loops get a longer period, as `docs/scenarios.md` says. The pinned seeds keep their period with offload.
