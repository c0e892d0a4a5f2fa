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
