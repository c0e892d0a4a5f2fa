# Where the time goes

The main job is one period: from the tick until the equipment has its setpoint. `quorumloop benchmark CASE --phases` measures
the tables below; [the crate's page](../crates/benchmark/README.md#phases) defines the columns. All runs are beside the quiet liar, with the checker on.

## One machine, at 26bcf9da

A quiet virtual machine with 32 AMD EPYC cores, three runs of 5 s per case, at most 0.3% stolen. Times are microseconds from the tick,
as the median of the runs for 50% / 90% / 99%, and the worst run for the last one. A *machine* is one correct replica of one loop.

| Case | Misses per million | Limit | Observed | Committed | Decided | Stepped | Applied |
|---|---|---|---|---|---|---|---|
| `site/quiet-liar`, 1 loop | 0, 0, 0 | 65 | 22 / 34 / 53 / 283 | 57 / 86 / 128 / 667 | 98 / 138 / 188 / 717 | As decided | 147 / 187 / 245 / 733 |
| `latency/200` | 0, 0, 0 | 245 | 56 / 75 / 107 / 460 | 130 / 174 / 226 / 596 | 192 / 280 / 319 / 768 | 210 / 301 / 376 / 900 | 326 / 409 / 461 / 897 |
| `work/even`, one worker | 0, 0, 0 | 373 | 98 / 130 / 173 / 526 | 220 / 278 / 317 / 748 | 289 / 380 / 426 / 826 | 340 / 479 / 684 / 1,321 | 497 / 617 / 744 / 1,077 |
| `machine/4-cores` | 0, 4,866, 144 | 373 | 145 / 211 / 299 / 54,015 | 283 / 364 / 488 / 54,207 | 367 / 469 / 612 / 54,335 | 405 / 589 / 942 / 54,335 | 620 / 791 / 1,138 / missed |
| `machine/interference` | 0, 0, 40 | 245 | 59 / 89 / 241 / 679 | 150 / 191 / 424 / 1,498 | 222 / 271 / 539 / 1,578 | 234 / 304 / 559 / 1,647 | 344 / 424 / 637 / missed |
| `divergent/200` | 576, 80, 80 | 490 | 68 / 98 / 139 / 2,038 | 460 / 578 / 748 / 2,779 | 545 / 685 / 850 / 3,027 | 554 / 694 / 860 / 3,027 | 720 / 908 / 1,063 / missed |
| `devices/64` | 144, 156, 0 | 245 | 212 / 341 / 448 / 1,623 | 344 / 482 / 602 / 3,441 | 456 / 608 / 765 / 3,623 | 488 / 639 / 782 / 3,623 | 665 / 843 / 1,201 / missed |
| `loops/2000` | 25,791, 160,107, 132,267 | 620 | 478 / 1,183 / 1,667 / 786,943 | 833 / 1,454 / 3,263 / 1,208,319 | 972 / 1,679 / 3,883 / 1,217,535 | 980 / 1,687 / 3,899 / 1,217,535 | 1,140 / 1,695 / 1,949 / missed |

The limits are counted so:

- 65 and 245 are the sums of unit costs along the path, for [one loop](critical-path.md) and for [50 loops per worker](../crates/benchmark/README.md#roofline).
  `devices/64` has fewer loops per worker and more signatures, so 245 is only a rough bound there.
- 373 is the best median that a program with only the unanimous path has had with 200 loops on one worker per node, on another host of this kind.
- 490 is twice 245, for the two further rounds of a recovery ballot.
- 620 is 373 scaled from 200 to 333 loops per worker, which 6 workers per replica would have. `droop` has a cheaper step than the inverter, so the true limit is lower.

Percent of the workers' time from the tick until 90% are applied, as medians of the runs. No worker calls a disk, and a wait for one would count as off the core.

| Case | Replica: steps | Other computing | Sending | Receiving | Off the core | Waiting for frames | For replicas | For a timer | Finished | Sensor node: working | Actuator node: working |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `site/quiet-liar`, 2 of 3 workers are spare | 0 | 15 | 5 | 2 | 0 | 2 | 5 | 24 | 47 | 5 | 10 |
| `latency/200` | 8 | 56 | 11 | 4 | 0 | 6 | 6 | 2 | 7 | 20 | 26 |
| `work/even` | 13 | 46 | 10 | 3 | 0 | 9 | 6 | 2 | 11 | 24 | 29 |
| `machine/4-cores` | 11 | 26 | 8 | 2 | 32 | 9 | 4 | 2 | 6 | 15 | 24 |
| `divergent/200` | 2 | 60 | 21 | 6 | 0 | 2 | 7 | 1 | 0 | 13 | 32 |
| `devices/64` | 3 | 44 | 35 | 10 | 0 | 2 | 2 | 4 | 0 | 33 | 41 |
| `loops/2000` | 11 | 57 | 15 | 5 | 0 | 2 | 9 | 2 | 0 | 28 | 49 |

The actuator node waits for replicas for 49 to 71% of that time where it has cores of its own and more than one loop.

Why the slowest 1% of the periods were slow, summed over the three runs:

| Case | A replica had more work | A device node had more work | A thread was off its core | Waiting |
|---|---|---|---|---|
| `site/quiet-liar` | 52 | 4 | 18 | 1 |
| `latency/200` | 60 | 2 | 13 | 0 |
| `work/even` | 71 | 4 | 0 | 0 |
| `machine/4-cores` | 67 | 3 | 5 | 0 |
| `machine/interference` | 3 | 0 | 72 | 0 |
| `divergent/200` | 48 | 2 | 17 | 8 |
| `devices/64` | 35 | 18 | 18 | 4 |
| `loops/2000` | 42 | 20 | 8 | 5 |

## What follows

- **The replicas are busy, and not with steps.** They work for 72 to 92% of the time in every case with cores of their own and many loops, and steps are under a fifth of that. So each needs less to do:
  bookkeeping and hashing first, and with many devices the sends.
- **The tail is the product's own work,** except under interference. On 4 cores the slowest periods are those in which a replica does more than usual, and its stepping ends 350 us later at 99% than at 90%.
- **2,000 loops collapse.** A worker serves its shards in turn, so 10% of the loops are observed after 1,183 us, and one late period grows to 250 to 1,369 misses in a row.
- The checker counts each miss of the product's own overload as a violation of promise 4: up to 40 in `divergent/200` and `devices/64`, and 117,372 in `loops/2000`. Only the first violation of each run was read.

## 500 sites on 500 machines

The question, which one machine cannot answer: at the full size of the target, 500 sites with 1 to 500 loops each at 2 ms, how many deadlines are missed,
and is that due to a few bad hosts, to the large sites, or to all alike?

Each site ran `benchmark latency/200 --set loop_count=N` of 26bcf9da on a virtual machine of its own, all 500 at once: 30 s for the misses, and then 15 s with `--phases`.
The machines are 1.5 ms apart, so a site's six nodes shared one, with the checker. That is far less hardware than a real site has. All had the same EPYC model, on hosts that other tenants kept busy:
the median machine lost 3.6% of its time, and the worst 67%. Each size ran once. One machine's phases had no application, and are left out.

**91 of 198 million deadlines were missed, and 5 sites missed none.** The limit is the stolen time, about 4% at the median site. No run showed a violation of safety among its first 20; the 10 largest sites reported their overload.

| Sites | Loops | Cores | Missed % at the median site / at 90% / at the worst | Most in a row, likewise | Median latency in us, likewise |
|---|---|---|---|---|---|
| 275 | 1 | 2 | 3.5 / 52 / 96 | 31 / 292 / 1,015 | 385 / 531 / 743 |
| 110 | 5 | 2 | 3.3 / 53 / 89 | 22 / 302 / 1,011 | 393 / 562 / 875 |
| 55 | 20 | 2 | 8.2 / 74 / 92 | 39 / 419 / 992 | 529 / 809 / 1,032 |
| 25 | 50 | 4 | 19 / 78 / 97 | 118 / 723 / 9,211 | 474 / 740 / 987 |
| 25 | 200 | 4 | 79 / 96 / 99.5 | 554 / 3,592 / 9,393 | 916 / 1,278 / 1,581 |
| 10 | 500 | 8 | 31 / 97 / 97 | 2,972 / 15,000 / 15,000 | 1,066 / 1,448 / 1,448 |

| Stolen % | Sites of up to 50 loops | Their misses | Sites of 200 or 500 | Their misses |
|---|---|---|---|---|
| 0.0 | 9 | 33 per million | 4 | 18% |
| 0.1 to 0.5 | 79 | 0.29% | 4 | 32% |
| 0.6 to 1.9 | 82 | 1.7% | 9 | 68% |
| 2 to 9.9 | 136 | 11% | 12 | 65% |
| 10 or more | 159 | 53% | 6 | 94% |

When a site's typical period ended each stage, in us from the tick, at the median site / at 90% of the sites / at the last:

| Sites | Observed | Committed | Decided | Stepped | Applied | The slowest 1% applied, at the median site |
|---|---|---|---|---|---|---|
| 465 small | 103 / 218 / 639 | 238 / 505 / 3,123 | 333 / 687 / 3,869 | 333 / 687 / 3,881 | 432 / 635 / 1,118 | 1,610 |
| 34 large | 280 / 559 / 836 | 501 / 1,361 / 14,383 | 611 / 1,841 / 16,351 | 783 / 2,020 / 16,543 | 1,034 / 1,425 / 1,673 | 1,934 |

Only applied setpoints count in the last two columns, and late decisions count in the others.

| Percent of a replica's time until 90% are applied | Computing | Sending and receiving | Off the core | Waiting for frames, replicas or a timer | Finished |
|---|---|---|---|---|---|
| Small sites | 14 | 8 | 52 | 15 | 11 |
| Large sites | 55 | 13 | 23 | 7 | 1 |

Why the last ones were last:

- **Small sites: a slower machine.** Their misses follow the stolen time, at one to three times its share: beside a liar, a stall of either core stops the site. Of their missed periods, 28% had a thread preempted in its work, 18% more work, and 55% only
  waiting, which includes a core that the host took between two polls.
- **Large sites: more work, which sustains itself.** With under 2% stolen they miss 18 to 68%, for thousands of periods in a row. The same 200 loops on 4 cores miss under 0.5% on a quiet host.
  So the bound on late loops does not end an overload once a quiet period takes about half of the period.

## One machine again, at 7c0ef1f0

This is after the shared rounds of many devices, one shard per worker, spread checkpoints and the faster recovery from stalls. The 500 sites were not run again, because the overload that decided their result [remains](stall-recovery.md).
The method is that of the first table, on another host. The last column is a replica's percentages of steps, other computing, system calls, time off the core and waiting.

| Case | Misses per million | Observed | Committed | Decided | Stepped | Applied | Until 90% |
|---|---|---|---|---|---|---|---|
| `latency/200` | 8, 0, 0 | 62 / 88 / 124 / 665 | 155 / 192 / 250 / 2,373 | 235 / 278 / 350 / 2,579 | 243 / 307 / 395 / 2,579 | 370 / 431 / 498 / missed | 9, 60, 16, 0, 10 |
| `machine/4-cores` | 0, 518, 4,760 | 165 / 221 / 337 / 1,783 | 304 / 388 / 555 / 14,015 | 380 / 482 / 695 / 14,279 | 438 / 654 / 921 / 14,279 | 651 / 801 / 1,111 / missed | 11, 26, 10, 34, 16 |
| `devices/200` | 168,080, 73,818, 181,370 | 603 / 1,266 / 1,863 / 65,791 | 930 / 1,640 / 3,889 / 196,863 | 1,183 / 1,814 / 4,863 / 200,447 | 1,185 / 1,819 / 4,891 / 200,447 | 1,322 / 1,788 / 1,974 / missed | 3, 41, 45, 0, 10 |
| `loops/2000` | 603,789, 672,054, 219,150 | 411 / 1,018 / 2,867 / 2,424,831 | 774 / 1,903 / 20,895 / 2,594,815 | 1,022 / 2,815 / 23,951 / 2,600,959 | 1,330 / 3,519 / 63,391 / 2,600,959 | 1,443 / 1,826 / 1,980 / missed | 6, 75, 12, 0, 6 |

The last two cases miss 10 to 60 times more here than in runs without `--phases` on other hosts. Whether the measurement or the host tips them over was not separated. In both, more work of the shared device threads is now the most frequent single cause of a miss, except in one run.

Without `--phases`, in three alternating runs of 4 s on one host:

| Case | 8940238b | 7c0ef1f0 |
|---|---|---|
| `loops/2000`: misses per million; most in a row | 57,885, 51,345, 67,317; 652 | 10,389, 11,114, 7,486; 33 |
| `devices/64`: misses; p50 | 86, 0, 0; 645, 640, 626 | 0, 0, 0; 456, 468, 439 |
| `machine/4-cores`: misses | 1,425, 1,268, 1,075 | 4,230, 0, 833 |
| `latency/200`: p50 | 336, 317, 340 | 329, 312, 315 |
| `work/even`: a replica's work in us | 510, 442, 449 | 468, 451, 464 |

### What stands in the way

- **A replica's work is 2.1, 2.6 and 2.1 times that of the program with only the unanimous path:** 493, 624 and 524 us against 235, 238 and 247, in alternating runs. The median latency is 1.2 to 1.3 times that program's.
  Two thirds of a replica's work is neither a step nor a system call, and no function dominates it.
- **An overload sustains itself** once a quiet period takes about half of the period.
- **With 200 devices,** system calls take 45% of a replica's time, on all the cores that there are.

## One machine, at 9b71c3cb

This is after the [drain of late loops](overload-drain.md) and the [cheaper quiet period](replica-work.md). The limits and the columns are as above. Each case ran once for 3 s, with at most 0.2% stolen. The 500 sites were not run again.

| Case | Misses per million | Observed | Committed | Decided | Stepped | Applied | Until 90% |
|---|---|---|---|---|---|---|---|
| `latency/200` | 0 | 67 / 94 / 120 / 463 | 169 / 200 / 244 / 579 | 251 / 285 / 335 / 860 | 258 / 314 / 394 / 1,175 | 398 / 462 / 530 / 1,036 | 9, 59, 14, 0, 17 |
| `machine/4-cores` | 0 | 140 / 187 / 283 / 596 | 269 / 367 / 489 / 765 | 347 / 482 / 611 / 865 | 377 / 572 / 839 / 1,508 | 620 / 771 / 1,060 / 1,383 | 11, 34, 11, 18, 25 |
| `loops/2000` | 108,181 | 337 / 502 / 1,129 / 499,967 | 635 / 938 / 1,903 / 504,831 | 776 / 1,241 / 2,787 / 505,343 | 1,043 / 1,527 / 9,791 / 785,407 | 1,308 / 1,641 / 1,924 / missed | 13, 57, 11, 0, 19 |

With 2,000 loops, a correct replica had more work in 606 of the 1,002 missed periods, and the device threads in 159. The obstacles are the same: a replica's work is about twice that of the unanimous path alone, and an overload can last.

### Against earlier versions

Three alternating runs of 4 s. The first version, 1f0a346, ran 200 loops beside a replica that equivocates in all of them and signs false outputs:

| | 1f0a346 | 9b71c3cb |
|---|---|---|
| Misses per million | 2,375, 1,753, 250 | 0, 0, 0 |
| p50 in us | 541, 506, 450 | 394, 367, 288 |
| Cores | 24 | 18 |

Version 0.4.0 ran on a host that had about half the usual speed, with up to 4% stolen. Each cell has the misses per million, and then p50.

| Case | d6454b4 | f991a4bd |
|---|---|---|
| `site/quiet-liar` | 0, 0, 0; 283, 171, 266 | 0, 0, 0; 281, 272, 307 |
| `latency/200` | 1,205, 6,190, 720; 592, 614, 603 | 0, 2,063, 405; 463, 517, 598 |
| `work/even` | 8,868, 165,695, 813,188; 935, 1,138, 1,278 | 8,138, 1,725, 411,363; 846, 843, 1,307 |
| `machine/4-cores` | 856,445, 949,365, 977,415; 1,203, 1,102, 1,148 | 822,113, 665,558, 874,845; 1,177, 1,201, 1,240 |
| `divergent/200` | 1,310, 580, 1,695; 838, 841, 852 | 870, 1,100, 1,805; 738, 735, 730 |
| `loops/2000` | 174,687, 106,953, 79,080; 1,194, 1,199, 1,171 | 70,246, 65,325, 57,839; 1,191, 1,245, 1,205 |

The checker reported violations in most runs with misses, in both versions. It counts a miss in the product's own overload as one; their texts were not kept.

## One machine, before and after the bounded backlog

The changes and their own gains are in [bounded-backlog](bounded-backlog.md), [resumed-replica](resumed-replica.md), [separate-sites](separate-sites.md), [few-cores](few-cores.md) and [quick-rejoin](quick-rejoin.md).
These are three alternating runs of 3 s (10 s for `run`) on a virtual machine with 32 EPYC cores. The new code had at most 0.4% stolen. The old had up to 1%, and 5.7% in its third run of `devices/200`.
A cell has the misses per million, and in brackets the most in a row.

| Case | cd37a280 | f104e63f | Target | Met by the median |
|---|---|---|---|---|
| `latency/200` | 0, 0, 0 | 0, 0, 0 | 0 | Yes |
| `work/even` | 0, 0, 0 | 667, 0, 0 (1) | | |
| `devices/200` | 28,197, 1,700, 225,987 (43) | 7, 0, 23 (1) | 100 (4) | Yes |
| `loops/2000` | 546,668, 1,224, 18,040 (1,500) | 2,475, 2,955, 10,412 (9) | 100 (4) | No |
| 2,600 loops | 98, 83, 75% (1,500) | 26, 62, 73% (1,500) | 25% (50) | No |
| 200 loops on 4 cores | 1,333, 0, 3,337 (3) | 240, 0, 5,563 (5) | 0 | No |
| 280 loops on 4 cores | 2,683, 16,702, 13,248 (12) | 2,000, 0, 0 (2) | 100 | Yes |
| `run` on 4 cores | 1,382, 0, 1,066 (4) | 132, 0, 0 (1) | 100 | Yes |
| `run` on 2 cores | 2,208, 3,796, 1,600 (11) | 0, 1,396, 0 (9) | 100 | Yes |

280 loops missed less than 200 on the same 4 cores, so single stalls decide runs of this length, and a median of three proves little there. Parts of the gains in `devices/200` and in `run` are the launcher's, and do not reach deployed nodes.
With 2,600 loops, 25d339a0 had missed 0.8 to 6.6% in runs of 1 s on another host. Whether the host, the length or the later rules explain the difference was not separated.

The stages are from further runs of 2 s with `--phases`, and each row is the run with the median misses, or else the median latency. The columns and the limits are those of the first table; [separate-sites](separate-sites.md) counts the limit of `devices/200`.

| Case | Commit | Misses per million, all runs | Observed | Committed | Decided | Stepped | Applied | Until 90% |
|---|---|---|---|---|---|---|---|---|
| `latency/200`, limit 245 | cd37a280 | 0, 0, 0 | 53 / 72 / 105 / 422 | 141 / 175 / 223 / 519 | 214 / 260 / 320 / 626 | 223 / 287 / 376 / 801 | 351 / 405 / 497 / 742 | 9, 58, 16, 0, 16 |
| | f104e63f | 0, 0, 0 | 56 / 82 / 108 / 509 | 146 / 187 / 223 / 579 | 222 / 275 / 354 / 646 | 234 / 313 / 396 / 664 | 366 / 440 / 507 / 756 | 11, 62, 16, 0, 12 |
| `machine/4-cores`, limit 373 | cd37a280 | 0, 0, 0 | 143 / 180 / 258 / 515 | 273 / 353 / 479 / 662 | 351 / 461 / 588 / 883 | 376 / 566 / 818 / 1,328 | 615 / 747 / 914 / 1,238 | 10, 27, 12, 33, 17 |
| | f104e63f | 0, 0, 0 | 184 / 280 / 338 / 594 | 339 / 466 / 546 / 1,046 | 423 / 564 / 687 / 1,257 | 471 / 708 / 1,178 / 5,715 | 694 / 873 / 1,055 / 1,509 | 9, 31, 9, 36, 14 |
| `devices/200` | cd37a280 | 131,935, 3,460, 13,470 | 603 / 1,076 / 1,370 / 3,135 | 824 / 1,257 / 1,652 / 9,567 | 991 / 1,361 / 1,788 / 9,607 | 993 / 1,363 / 1,790 / 9,607 | 1,217 / 1,660 / 1,891 / missed | 3, 41, 44, 0, 11 |
| | f104e63f | 20, 9,275, 320 | 465 / 861 / 976 / 3,005 | 584 / 975 / 1,115 / 3,515 | 655 / 1,039 / 1,199 / 3,685 | 658 / 1,042 / 1,201 / 3,685 | 851 / 1,232 / 1,393 / missed | 4, 43, 48, 0, 5 |
| `loops/2000`, limit 620 | cd37a280 | 470,649, 177,053, 27,994 | 343 / 515 / 1,440 / 1,271,807 | 628 / 944 / 2,999 / 1,293,311 | 763 / 1,215 / 3,625 / 1,293,311 | 1,037 / 1,521 / 5,527 / 1,293,311 | 1,284 / 1,648 / 1,929 / missed | 12, 61, 11, 1, 14 |
| | f104e63f | 2,742, 977,117, 8,281 | 316 / 431 / 573 / 2,947 | 601 / 715 / 928 / 16,511 | 727 / 871 / 1,158 / 16,767 | 934 / 1,321 / 1,692 / 16,767 | 1,236 / 1,519 / 1,736 / missed | 14, 52, 9, 0, 25 |

The run with 977,117 was in a round in which the cores waited 28 s for the host, and a preempted thread explains 91% of its missed periods. In the median run of `loops/2000`, a replica had more work in 32 of 58 missed periods,
a device thread in 6, a thread was preempted in 17, and 3 waited. In that of `devices/200`, all 6 were due to the device threads.

### What stands in the way

- **The quiet period is no cheaper.** At c2ec364a, `work/even` took 534, 448 and 476 us against 238, 221 and 240 for the unanimous path, in alternating runs: 2.2, 2.0 and 2.0 times. The median latency was 586, 473 and 473 us against 415, 389 and 382.
- **2,000 loops leave no slack.** 99% are applied after 1,736 us, so a delay of 300 us costs deadlines. What has gone is the collapse that followed.
- **Past the capacity, nothing sheds whole loops,** and a worker's last shards starve. A ballot still costs two to three quiet periods.
- Runs with misses still report violations, up to 130,000 with 2,600 loops. Their kinds were not read here; on the machines below, those that the reports list, the first 20, were all of promise 4, the deadline.

## Large sites on many machines, after the bounded backlog

The question, which one quiet machine cannot answer: on ordinary shared hosts, do the sites of 200 and 500 loops still collapse for thousands of periods, as they did among the 500 sites?
The small sites followed their stolen time, so they are left out. Five machines of each size are the fewest that separate a bad host from the product.

Each machine ran `benchmark latency/200 --set loop_count=N` for 15 s, with cd37a280 and 4874d86e in turn, three times. A cell has the percent missed, and in brackets the most in a row.

| Loops, cores | Stolen %: before; after | cd37a280 | 4874d86e |
|---|---|---|---|
| 500, 8 | To 0.8; to 0.3 | 67, 72, 66 (1,601) | 46, 47, 32 (554) |
| 500, 8 | To 1.4; to 0.8 | 32, 66, 28 (1,065) | 8.4, 8.7, 5.0 (99) |
| 500, 8 | To 0.2; to 0.8 | 48, 6.6, 1.7 (984) | 2.4, 0.13, 0.06 (19) |
| 500, 8 | 6 to 15; 8 to 35 | 29, 66, 33 (4,138) | 32, 100, 34 (7,500) |
| 500, 8 | 6 to 12; 10 to 22 | 48, 29, 26 (1,048) | 62, 29, 66 (1,245) |
| 200, 4 | To 1.0; to 0.3 | 0.56, 32, 0.84 (27) | 0.62, 0.84, 0.99 (19) |
| 200, 4 | To 2.1; 0.7 to 17 | 0.24, 1.8, 2.8 (66) | 0.67, 8.1, 37 (185) |
| 200, 4 | To 0.8; to 1.7 | 46, 5.5, 3.3 (58) | 28, 31, 1.2 (101) |
| 200, 4 | 1.4 to 23; 1.7 to 20 | 78, 86, 3.1 (272) | 80, 76, 3.1 (307) |
| 200, 4 | 0.1; to 0.2 | 94, 81, 92 (3,221) | 96, 92, 96 (1,938) |

**Large sites still collapse where the host is too slow for their load, or takes over 5% of the time.** On the three machines of 8 cores with little stolen time, the median fell from 48% to 8.4%, and the new code missed less in all nine pairs.
On 4 cores there is no gain: the last machine is past its capacity with either version.
