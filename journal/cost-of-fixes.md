# What the bug fixes cost the main job

`quorumloop run` has 200 inverter loops at 2 ms beside a liar, a pause and a restart. It ran alternately on both commits, three
times each, on an idle virtual machine with 32 AMD EPYC cores. No run had a violation.

| | 392cc06 | 263be10 |
|---|---|---|
| Missed deadlines per million | 118, 0, 0 | 0, 0, 0 |
| p50, us | 377, 272, 339 | 265, 262, 265 |
| p99, us | 503, 369, 437 | 369, 361, 362 |
| Longest rejoin, periods | 11, 11, 14 | 11, 11, 12 |

No cost shows. The old commit's runs vary too much to claim a gain. Later fixes are not measured, among them those of sleeping
workers. A comparison of `latency/200`, `machine/4-cores` and `steps/process-200` reached its timeout on both commits, and gave no figures.
