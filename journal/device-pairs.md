# Two sensor nodes and two actuator nodes

## Problem

Only the computation was replicated. Each restart of the actuator host cost its whole downtime in misses, and each of the sensor host made all inputs stale.

## Actuator nodes

Two nodes cannot elect a writer while they are partitioned, so both are active and the equipment arbitrates (`quorumloop-arbiter`). `ActuatorDevice` did not change,
because a device knows its own last application. Three things that the first design lacked:

- A node's last miss on SIGTERM names the current period, so the equipment would take it and drop to the safe values until the partner's next setpoints. It now comes 4 periods later.
- A miss that names a later period than the equipment has shows that setpoints were lost. Setpoints older than that period are then refused, or they could end the trip which that miss has delivered.
- Each node would have its own ride-through latch. An isolated node would latch alone, a restart of either would reset both, and a trip that passes one latch is an outdated miss to the
  equipment. The combination is refused, as a stated limit. No rule in the nodes is safe: a node that is cut off must either latch, or apply what its latched partner refuses. It needs the latch in the equipment.

### Feedback

After lost state both nodes must rule out a trip, but a sensor node does not know when state was lost.

| Option | Verdict |
|---|---|
| Always require both reports | One dead node makes the feedback invalid, or unknown, for good |
| Require both only while a node refuses the unknown-state setpoints | Loses a trip: a node that is cut from the replicas refuses nothing, and its plain miss would count as the proof |
| A silent node is unknown in every miss | One miss beside a dead node would trip the site |
| One report suffices for 4 periods after an application. Later both are needed, and silence counts as unknown only once the replicas ask (chosen) | Fails safe, and trips nothing without lost state |

The price: from the fifth miss in a row beside a dead node the feedback is invalid. After 10 such misses at 1,000 kW the inverter resumes at 844 kW. A single node that reports its
misses gives 432 kW, and one that was paused 1,011 kW.

### Counting misses

A node's own misses say nothing about the equipment. The lower of the two counts is wrong once each node has had an outage of its own. The sensor node sees both, but can be down, cut or foreign.
So each node asks its partner for its missed periods over the management channel, only while it has some itself, and counts the intersection. A partner that is silent for 2 s has missed too,
unless the node hears no replica either: it cannot tell its own isolation from an outage, and waits.

A node that returned after its partner had stopped therefore counted its whole downtime. Leaving those periods open until the partner returns would hide an outage if it never does.
The node now asks the replicas when they have heard the partner, and counts the times that fewer than 2 of them name. The partner has counted the others itself.
The time at which it was last heard is not enough: two nodes that return together would each excuse all of their downtime. Replicas that had restarted since knew nothing, and the whole downtime then counted.
They now keep those times in the file `presence`. Counting only what running replicas have witnessed needs no file, but a node whose partner is dead would then count nothing for a power loss.

## Sensor nodes

| Option | Verdict |
|---|---|
| The first frame wins | A healthy pair causes recovery ballots |
| Use the second node after a period without the first | 1 stale period per failure, and half of all periods beside a flapping node |
| The same with hysteresis | One lost frame makes a replica differ from its peers for the whole interval |
| Hold the other frame until the cutoff (chosen) | No stale period. After 2 periods the second node is preferred, so that later ones do not wait |

The first version took its history only from frames that were still current. A replica that had stalled for 3 periods therefore took the first node for silent, and caused a ballot just when it
was late. The measurement below found that: a second sensor node doubled the misses.

## Measurements

`scripts/measure-device-pairs`: 200 inverter loops at 2 ms beside a liar, on an EPYC virtual machine with 32 cores, 4 workers per replica and 3 per device node. Each cell has three alternating runs.
The host held the virtual cores back for 93, 9 and 1 s in total during these three rounds, mostly in the runs with sleeping workers.

| Sensor and actuator nodes | 1 and 1 | 1 and 2 | 2 and 1 | 2 and 2 |
|---|---|---|---|---|
| Cores used by sleeping workers, 4 s | 9.2, 8.1, 7.6 | 14.1, 9.5, 8.7 | 14.2, 9.7, 8.6 | 15.3, 10.3, 9.9 |
| Their misses in ppm | 18,605, 35, 0 | 290,030, 2,238, 0 | 457,358, 21,790, 0 | 420,152, 0, 0 |
| p50 with polling workers, 4 s, in us | 389, 367, 345 | 388, 357, 338 | 393, 373, 378 | 396, 380, 372 |
| p99 | 760, 534, 501 | 707, 511, 486 | 676, 515, 540 | 764, 536, 540 |
| Their misses in ppm | 0, 0, 0 | 2, 0, 0 | 875, 0, 0 | 0, 0, 0 |
| Misses in ppm for 15 s, while another process takes 5% of each core | 177, 195, 193 | 99, 127, 0 | 378, 345, 459 | 193, 134, 39 |
| Stale inputs in ppm | 633, 800, 867 | 433, 900, 600 | 0, 0, 0 | 0, 0, 0 |
| The same misses with 1 worker per actuator node | 20,884, 22,299, 22,593 | 872, 533, 267 | | |

In the quietest round each second node costs about 1 core, or 14%, and both 30%. A second actuator node adds no latency, because the earlier application counts. A second sensor node adds 4 to 33 us at p50.
Under interference a second actuator node removes 97% of the misses of a node with one worker, and about half of those of a node with three.

After the fix for stalled replicas, the interference runs were repeated for 25 s each, on a host that held the cores back for 81 to 147 s per round. That noise hides the fix's gain, which only a simulation shows.

| Misses in ppm | 1 and 1 | 1 and 2 | 2 and 1 | 2 and 2 |
|---|---|---|---|---|
| | 2,748, 794, 1,122 | 595, 148, 1,993 | 746, 1,710, 786 | 799, 14,986, 1,010 |

The run with 148 ppm reported 4 violations. The script then kept only their number, and no later run has repeated them. A stall during a worker's poll then still looked like its own overload,
which is the likely cause.

A later search found a second way to such a report. A pair's feedback was checked only at the end of the run, when a reported loss of the matching records no longer excused it.
That takes a run of over 24.6 s, and this one had 25 s. A planted loss now has a test, but neither cause is confirmed: 26 further runs of 15 s with sleeping workers,
6 of 12 s with polling workers under interference, and one of 30 s whose checker was stopped until it lost records, all had no violation. The violation of a miss now lists its period's facts.

## Tests

In virtual time and beside a liar, a crash, pause, restart or cut of each of the four nodes costs no deadline and no stale input. 1,200 seeds of `device_pair_campaign` and 300 of the family `device-pairs` passed.
With one node's report taken as the proof, that campaign fails within its first 24 seeds.
