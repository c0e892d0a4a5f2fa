# What a second network and the pairs of device nodes cost

`quorumloop benchmark CASE --duration-s 2` with `--set network_count`, `sensor_node_count` and `actuator_node_count`, at 87ffbafe: 200 inverter loops at 2 ms beside the liar, on loopback,
on an EPYC virtual machine with 32 cores. Each cell has three alternating runs. *Work* is the time of all nodes in polls that found work, in cores. It includes stolen time, so compare
the third run of `latency/200`, and the medians of `work/even`.

| | No redundancy | 2 networks | 2 actuator nodes | 2 sensor nodes | All three |
|---|---|---|---|---|---|
| `latency/200`, 3 workers per node: stolen, % | 1.5, 0.6, 0.3 | 2.6, 1.4, 0.2 | 6.2, 5.2, 0.4 | 6.6, 5.7, 0.3 | 7.9, 9.3, 0.9 |
| Misses in ppm | 0, 0, 0 | 430, 875, 0 | 2,880, 330, 0 | 690, 3,995, 0 | 3,490, 29,510, 330 |
| p50, us | 384, 369, 353 | 488, 470, 442 | 391, 393, 367 | 447, 420, 390 | 549, 561, 513 |
| p99, us | 711, 602, 507 | 920, 792, 576 | 995, 903, 523 | 1,100, 981, 525 | 1,350, 1,679, 885 |
| Work | 3.46, 3.18, 3.09 | 4.32, 4.06, 3.69 | 4.69, 4.18, 3.44 | 4.83, 4.71, 3.54 | 6.32, 7.04, 5.26 |
| `work/even`, 1 worker per node, at most 0.4% stolen: misses in ppm | 0, 1,000, 0 | 1,000, 0, 0 | 1,000, 3,885, 0 | 0, 4,020, 0 | 1,725, 110,595, 0 |
| p50, us | 593, 595, 547 | 702, 773, 721 | 613, 653, 605 | 693, 745, 618 | 856, 934, 789 |
| Work | 1.61, 1.64, 1.27 | 1.87, 2.07, 1.85 | 1.89, 2.01, 1.91 | 1.93, 2.06, 1.82 | 2.86, 3.16, 2.62 |
| A replica's work per period, us | 670, 624, 522 | 812, 822, 583 | 712, 835, 748 | 769, 781, 789 | 943, 1,154, 989 |

| Addition | CPU time with 3 workers, and with 1 | p50 in us |
|---|---|---|
| A second network | +19%, +16% | +89, +128 |
| A second actuator node | +11%, +19% | +14, +20 |
| A second sensor node | +15%, +20% | +37, +100 |
| All three | +70%, +78% | +160, +263 |

Together they cost more than their sum, because each device's datagrams are sent and read four times. One worker with 200 loops is then at half of the period, where a stall can
feed itself: one such run missed 11%. On loopback a send also runs the receiver's network stack, so real interfaces may cost less. That was not measured.

The host stole more as more cores polled, so the misses of the first two rounds measure the host and not the redundancy.

## What a second actuator node gains under interference

`machine/heavy-interference` takes 5% of each core. These are six alternating runs of 8 s, with nothing stolen, after the fix of [the votes for a locked loop](device-stalls.md#the-votes-for-a-locked-loop).

| | 1 actuator node | 2 |
|---|---|---|
| Misses in ppm | 626, 166, 253, 256, 84, 251 | 0, 500, 166, 416, 135, 251 |
| Loops in misses of at most 12 loops, of 800,000 | 1, 1, 2, 4, 0, 2 | 0 in each |
| Periods that missed more | 6, 2, 2, 2, 1, 2 | 0, 4, 2, 3, 1, 2 |

It removes the 2 ppm that stalls still cost an actuator node with 3 workers. The means of 273 and 245 ppm differ by less than the noise, because the replicas cause the rest.
A node with one worker [gains 97%](device-pairs.md#measurements). Three earlier rounds of 10 s, on a host that stole 0.2 to 13%, missed 7,185, 4,194 and 430 ppm with one node,
7,996, 6,515 and 1,002 with two, and 25,936, 39,113 and 2,192 with two sensor nodes as well. There each further polling worker raised the stolen time. The stale inputs were 1,202 to 5,218 ppm
with one sensor node, and 0 to 67 with two.
