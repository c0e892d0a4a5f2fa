# Controllers as WebAssembly modules

**Problem.** A stray write of a C step changed other loops' results, a value from the host escaped the fingerprint, each panic cost a fork, and a slow
table delayed a trip. Step processes cannot fix these, since a process per loop took 6.8 ms for 200 loops.

**Rule.** A step is a function of the module, the period, the parameters, the state and the input. [The sandbox](../crates/sandbox/README.md) has the mechanism. It adds about
3,000 lines and deletes none, because native controllers stay.

## Options

A prototype tested seven defects after a discarded candidate. The times are those of an inverter step.

| Reset | Defects that diverge | us |
|---|---|---|
| None | 7 | 0.51 |
| Data and the used stack | 2 | 1.8 |
| The whole memory | 0 | 6.5 |
| Read-only data | 0, but 5 trap, and `malloc` is impossible | 2.5 |
| **Card marking** | 0 | 0.72 |

Wasmtime's own fuel differed between two of its versions, its stack overflowed at a depth that depends on the backend, and its NaN canonicalization made a
solver up to 10 times as slow as native code. So the rewriter does all three.

- **Suspension.** Epochs cost the prototype up to 40% and need a thread. The rewriter's fuel check calls the host instead, out of line. Wasmtime allocates for each asynchronous call, so
  a step first gets 65,536 units in a blocking call, and starts again on a fiber only if that is not enough.
- **Tables.** A snapshot after all synthetic steps would freeze their stray writes. One step's writes are kept only if its repetition gives the same result with less fuel.
  The first synthetic steps never reached the inverter's solver, which cost each step 227,450 units; `check-controller` found that. They now start from the demonstration state.
  A table that a step derived from a parameter then held the default in every loop. Now two other loops must get the same results from the snapshot, or it keeps no table.
- **NaN.** The first rule canonicalized a scalar at each store and reinterpretation. Clang moves a union's integer with `f32.store`, so -1 became 2,143,289,344.
  The generated modules missed it, since their reference had the same rule. Now only results of arithmetic are canonicalized, and the reference is the unmodified module.
- **Growth.** A real `memory.grow` cannot be undone, so the module gets pages that its instance already has.
- **Exhausted fuel.** The first version repeated such a step in every slot. On real nodes, a trip whose step ran out of fuel was then never applied, because each step took
  4 periods, and four replicas starved everything else on 4 cores. A retry once in 128 periods fixed both.
  An endless loop of square roots still cost a tripped loop 42 of every 128 periods, so an operator's trip now has no retry, with or without latching values. The loop outputs the declared trip setpoints until `reset` or a switch.

## Measurements

Three alternating runs of 8 s on 32 EPYC cores, with 200 inverter loops beside the liar. Each cell has the misses per million, and a replica's work in us per period.

| Case | Worker | Step processes | Module |
|---|---|---|---|
| First version, default workers | 0, 0, 0; 1,303, 1,085, 1,238 | 0, 0, 0; 1,509, 1,353, 1,591 | 0, 0, 0; 1,772, 1,490, 1,856 |
| First version, one worker | 0, 0, 0; 470, 451, 471 | 0, 0, 0; 707, 662, 720 | 165, 0, 991; 876, 828, 1,024 |
| Default workers | 0, 0, 0; 1,256, 1,176, 1,152 | 0, 0, 0; 1,701, 1,410, 1,677 | 0, 0, 0; 1,783, 1,501, 2,047 |
| One worker | 0, 0, 0; 555, 490, 497 | 0, 750, 0; 692, 689, 664 | 0, 1,232, 0; 811, 919, 772 |
| 4 cores | 2,650, 328, 8,355; 591, 570, 624 | 626,970, 110,370, 244,128; 1,484, 951, 1,141 | 421,802, 399,139, 401,991; 1,172, 1,204, 1,117 |

**The guess that a module beats step processes was wrong for the inverter.** It does more work, and misses as little only while cores are free. With one worker, the checker counted 132 to 986 of a
run's misses as violations of promise 4, by overload. The second version updates the state in place, has a stack and a heap of 256 KiB instead of 1 MiB each, and uses fat LTO. Together, these took a repeated
step from 1.31 to 1.11 us in a test build on a loaded host, against 0.30 for native code. Not tried: inlining short copies, and one call per batch.

Rule version 3 drops the card mark of a store if an earlier store on every path has marked an address within 128 bytes, from the same value of the same local. With one
worker, a replica's work fell from 850, 990 and 885 us to 706, 746 and 733, beside 532, 508 and 443 for native steps. 4 cores then missed 34, 0.6 and 11%.

| Further figure | Native | Module |
|---|---|---|
| p50 in us of one slow step, eager; sequential | 993 to 1,011; 1,362 to 1,389 | 1,089 to 1,098; 1,439 to 1,459 |
| Rejoin in periods, with an empty data directory | 13, 14, 13 | 21, 16, 22 |
| The same without the cache | | 159, 178, 161 |

## A start without the cache

[Winch was built later](quick-rejoin.md#the-module).

Cranelift takes about nine tenths of the loading time. The table has the milliseconds of 5 compilations of the inverter's 135 kB of code, before rewriting, with Wasmtime 51's Python package on 4 cores.
Its largest function is 39% of that code.

| Compiler | ms |
|---|---|
| Cranelift, as used | 200 to 231 |
| On 4 threads | 65 to 89 |
| Without optimization | 151 to 165 |
| And with the single-pass register allocator | 83 to 88 |
| Winch | 21 to 25 |

A rejoin leaves about 60 ms, so only Winch would fit on any host. It was not built: it is a second trusted compiler, and every instance of a running worker would have to be replaced once
Cranelift has finished. Threads were written and dropped. They miss the limit too, and the compiler runs in a fork of a process that may have threads, where starting another can wait for a lock for good.

## Tests

The differential test passed 2,500 generated modules, with 4,854 returns and 7,328 traps. ARM was not tested.
The fuzz target `rewriter` has passed 617 inputs without coverage feedback, and 187 with it, in an unoptimized build.

## On a slower host

`scripts/benchmark-modules 4` at 457ae542, three runs on an EPYC host with up to 11% stolen time. Native steps took 1.5 times the work above. Cells are as in the first table.

| Case | Worker | Step processes | Module |
|---|---|---|---|
| Default workers | 103,760, 1,692, 168; 2,982, 1,875, 1,653 | 10,772, 70, 0; 2,716, 2,157, 1,981 | 1,092, 5,850, 1,642; 2,761, 2,363, 2,282 |
| One worker | 16,525, 3,065, 3,860; 837, 773, 775 | 14,260, 6,065, 1,000; 1,145, 1,093, 970 | 5,812, 26,938, 500; 1,166, 1,298, 1,245 |
| 4 cores | 126,982, 6,928, 3,272; 985, 792, 812 | 999,328, 917,242, 512,612; 1,807, 1,595, 1,334 | 1,000,000, 999,852, 999,836; 1,762, 1,766, 1,761 |

**The module missed more than step processes in 6 of the 9 pairs.** On one worker it adds 330 to 525 us for 200 loops, and they add 195 to 320. Five of the nine runs with one worker had violations by overload.
A slow module's p50 was 1,129 to 1,138 us with eager execution, and 1,506 to 1,517 without. A rejoin took 58, 32 and 25 periods with the cache, and 235, 239 and 227 without.
