# The cost of the inverter's step

## Problem

Each replica executes 200 steps per period, more with contested inputs, and they are on the latency path. The first MPC
solver, 200 ADMM iterations, took 11 us per step: 2.2 ms of CPU per 2 ms period. It was also inexact, up to 1.5e-4 pu
from OSQP. The target was about 1 us for the whole step, with the same bits on every processor.

## Method

`cargo run --release -p quorumloop-inverter --example time_step`, on a shared AMD EPYC virtual machine with a load
average near 17. Times are ns: the median of 5 alternating runs of each commit, with the range in brackets. Other load
moves them by up to a factor of 2, and the machine has no performance counters, so instruction counts come from
`valgrind --tool=callgrind --toggle-collect=time_step::time_cases` divided by 60,000 calls.

- *Steady*, *noisy* (20 times the noise) and *recovering* (a miss every 50 periods) are whole steps: state copy, channel
  merge, protection and MPC.
- *Solver mean* and *worst* are the solver alone on 4,000 random problems with both kinds of limit in reach.

## Each change by itself

| Commit | Steady | Recovering | Solver mean | Solver worst |
|---|---|---|---|---|
| Add a step timer and golden digests for the inverter (ADMM) | 10,998 [10,363-11,501] | 11,170 [10,978-12,986] | 11,643 [10,246-12,476] | 14,612 [13,560-14,782] |
| Solve the MPC exactly with a dual active-set method | 339 [315-361] | 1,765 [1,577-1,898] | 1,503 [1,334-1,617] | 5,494 [5,333-5,988] |
| Apply MPC pivots to one column on demand | 303 [279-441] | 1,211 [1,104-1,396] | 966 [626-1,046] | 5,252 [5,198-5,443] |
| Start the MPC solver from a precomputed ramp | 332 [323-348] | 453 [434-507] | 606 [579-622] | 1,918 [1,903-1,958] |
| Keep the MPC pivot storage out of the moved search state | 335 [323-482] | 550 [439-664] | 602 [569-622] | 2,003 [1,938-2,444] |
| Vectorise the search for the most violated MPC constraint | 310 [295-476] | 444 [407-633] | 523 [358-533] | 1,682 [1,087-1,728] |
| Select valid readings with bit masks | 336 [275-411] | 517 [381-538] | 533 [513-550] | 1,708 [1,608-1,723] |

| Instructions after | Steady | Noisy | Recovering | Solver mean |
|---|---|---|---|---|
| ADMM | 104,955 | 104,955 | 104,955 | 102,939 |
| Dual active set | 3,050 | 5,232 | 16,270 | 14,444 |
| Pivots on demand | 2,665 | 3,558 | 9,520 | 7,766 |
| Ramp start | 2,790 | 2,954 | 3,635 | 4,762 |
| Pivot storage | 2,748 | 2,925 | 3,608 | 4,588 |
| Vectorised search | 2,675 | 2,852 | 3,419 | 4,063 |
| Bit masks in the merge | 2,491 | 2,668 | 3,235 | 4,063 |

The ramp start costs the steady case 125 instructions. The pivot storage change has no gain in time that the noise
allows us to see. The step without the MPC (`droop`) takes 207 ns and 1,812 instructions. The plant's `advance` and
`sample` take 73 ns per loop.

## What else was tried

**Pivot rules.** A NumPy model counted pivots on 800 problems like those of *solver mean*:

| Rule for the next constraint | Cold start: mean, max | Ramp start: mean, max |
|---|---|---|
| Most violated (chosen) | 7.6, 28 | 4.3, 14 |
| Steepest edge | 7.5, 16 | 4.3, 14 |
| Earliest period, worse of its two | 7.5, 16 | 4.4, 16 |
| Moves before inputs | 11.1, 54 | 8.1, 54 |
| Inputs before moves | 11.8, 30 | 4.5, 22 |

We guessed that moves first would be best, because the ramp is the usual active set. It was the worst in the tail. A ramp
start that ignored the input limits gave 5.2 and 20. With the chosen pair, the 600,000 problems of the randomised test
pass with a limit of 16 pivots; the limit is 32.

**A warm start from the previous period** was not built. It would add replicated state, and the expensive case is the
period after a miss, where the previous solution is wrong.

**Wider vectors.** With `target-cpu=native` (AVX-512) the steady step took 226 ns, and the solver 515 ns on average and
1,658 ns at worst. The solver hardly gains; its pivots form a chain of dependent divisions and searches, which is the
likely bound. Run-time dispatch would need `unsafe` for about 20 us per 200 loops, so the build stays portable. The golden
digests were the same at optimisation level 0, in release and in the native build.

**The channel merge** of 44 channels, with the rest of `Program` and an empty controller (minimum and median of 60
alternating runs):

| Variant | ns | Instructions |
|---|---|---|
| A pass per run of channels, with `if` | 97, 102 | 1,099 |
| The same with a fast path for all-valid runs | 97, 112 | 1,211 |
| Copy the runs together, then one pass with bit masks | 82, 94 | 955 |
| A pass per run with bit masks (chosen) | 76, 88 | 915 |

We guessed that loop remainders were the cost, but one pass with `if` was slower still (1,197 instructions). The bit masks
were the gain.

## Choice

The exact solver with the ramp start. A step takes 0.3 to 0.5 us, and about 2 us for the hardest problem found.
