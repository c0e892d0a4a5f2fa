# A failing step

## The problem

Three kinds of defect in a controller, each triggered by one loop's reading, were reproduced on 8c329d3:

| Defect | Cost |
|---|---|
| NaN or a panic | 70 periods and a rolled-back state, because all four replicas restarted the loop |
| An endless loop | All 130 loops on all replicas, for good: each worker repeated the overdue step and hung too. SIGTERM waited for them |
| A segfault | 52 process restarts in 10 s |

## Which failures may become state

A panic or a NaN is a function of the state and the input, so all correct replicas agree on it. The slot is executed without
an output. The readings and the command are merged as usual, since a command may be what ends the failure. The controller's
own state is left as it was. Four more bytes of state count the failed periods, or remember `is_state_lost`. Without them a
timer would lose each failed period, and a failure in an epoch's first step would swallow that flag. They cannot live
outside the state, because a replica can rejoin in the middle of a series of failures.

A timeout or a segfault is not such a function: speed and memory layout differ between hosts. If two replicas skipped the
step and two completed it, each pair would have a quorum for its own setpoints and checkpoints. So these failures yield no
state. The replica restarts that one loop, which the protocol already survives on any number of replicas. That costs the
failing loop an epoch change where a skip would cost one period. Agreeing on the skip would need another round.

The price of the first rule: a panic on one replica only, which needs corrupt memory, used to silence that replica at once.
It now gives it a diverged state until the next checkpoint, like any other corruption.

## Ending a step: the guard, and why it went

Version 0.2.0 ran a step on a stack of its own and left it from a signal handler. A process for the steps had been rejected by
reasoning alone, for its two context switches per batch. The guard then needed assembly, an unwinder in a signal handler, a list
of the C library's locks, a sampling timer and a check of the allocator: 850 lines, and one hang of CI for 90 minutes. An audit
still broke it five ways:

| Step | Result under the guard |
|---|---|
| Times out within `thread::scope` | Its thread kept writing to the abandoned stack, and another loop returned a wrong setpoint |
| Computes a table on first use | Was ended with the table's lock held, so every loop stopped for good |
| Times out in a log call | Deadlocked the main thread |
| Recursion that allocates, a double `free`, `process::exit`, an array of 8 MB | Killed all four replicas |
| Hangs once beside a loop that is sometimes slow | Shortened that loop's timeout, which then failed for good |

The first four have one cause: the node shared an address space with code that it had abandoned. The last came from rules that
shortened timeouts, because a worker was blocked for as long as it waited.

## Step processes

A zygote is forked before the node reads its key, runs the trial's first steps for 2 ms, and forks each step process. So
common lazy tables exist once, are shared, and survive a crash. If the warm-up crashes, hangs or starts a thread (a lazy
pool would be dead in every fork), a second zygote skips it. Executing the binary again was no option: a controller that is
registered in a test's function cannot be found again.

Results are copied out only from a process that has finished its batch. After a crash or a suspension the rest of the batch is
executed again elsewhere. A crashed step is repeated alone in an unused process before it is blamed, since the cause may be
another step's leak, or an operator's `kill`. What remains is a write through a wild pointer that hits mapped memory and causes
no fault. Excluding that needs a process per loop, or two `mprotect` calls per step.

## Suspending instead of shortening timeouts

With a blocking wait, "no loop's timeout is shortened" and "each further hung loop costs half a period" contradict each other.
So a step that outlasts a slice keeps its stopped process, and its worker resumes it in idle time, the least served first. That
removed the short timeout, the burst and the retry turns, and it also solves the slow neighbour: with one step of 3 ms among 200
loops, the others' misses fell from 39 to 0, even with one worker. A step that has timed out goes on for up to 5 s, one per
worker, in case it computes a table on a rare branch. If it returns, its process takes over. That table is lost with its process:
in a test, a loop that needed one missed for 10 s more after other loops had hung, because a hung step held the one position.
Making that process the new zygote would keep the table, but also any damage from its earlier steps, for good.

Two things went wrong on the way:

- Six hung loops on one worker never recovered. A timeout now takes tens of periods of wall time and ends at different times,
  so a restarted replica rejoined from peers that were still busy with the same step, and hung again. A replayed step that has
  timed out on this replica now fails at once.
- The worker stopped a process at the end of each slice, even one that had not got a core yet, or only long enough to handle
  the signals. It now stops only one that overruns.

The price: hung loops share the idle time, so 200 of them take seconds to time out, where the short timeout took 200 periods.

## A decision that circulated

The campaign's `failing-steps` 41007 never recovered from one step that timed out: 816 self-repairs and no new epoch. It did so with 24 of 150 seeds of the simulator. A restarted replica
learns the decision again, and holds it while it repeats the 366 us steps before it. Two replicas in that phase answer the `FETCH` of a third, and each restart resets the stall's clock. A fenced
replica already sent no `DECIDED` for this reason, but it still sent `LOGGED`. It now does so only once it has executed the slot, and all 150 seeds recover after 71 periods.

## The hand-over

Measured on one core of a loaded virtual machine, as the median round trip of an empty batch:

| Wake-up | No timer | The child sets and cancels a timer | The parent has a short timeout too |
|---|---|---|---|
| Socket | 12.5 us | 41 us | 64 us |
| Pipes | 8.0 us | 35 us | 58 us |
| Futex | 7.3 us | 34 us | 56 us |

The first version had both timers and cost 50 to 85 us per batch. The wrong guess was that the context switches would dominate:
programming the timer leaves the virtual machine, at 12 us each time. The child needs its own timer, because the fair scheduler
does not promise that a waking worker preempts a hung step before its slice of milliseconds is over. Now one timer of 500 us serves
all batches of a period and is never cancelled, and the parent's timeout is longer than the scheduler's tick. The socket stayed,
for 5 us, because it also reports the end of the process and carries the signal's number. Spinning was not tried: on 4 cores there
is no core for it.

| Batch of the reference inverter, median on one core | On the worker | In a step process |
|---|---|---|
| 1 step | 0.4 us | 12.6 us |
| 44 steps | 12.6 us | 28.8 us |

The main job has at least 3 batches in about 400 us of work, so step processes would add 12% or more, and the built-in controllers
stay on the worker. `isolate_steps` and the benchmark cases `steps/*` compare both.

A batch of 10 with one crash takes about 0.45 ms, and with one hang 1.0 ms, of which 0.5 ms is the shared timer. The crash took
1.6 ms while the dying process kept the worker's core. It now reports the signal and waits, and is killed under `SCHED_IDLE`. The
simulator charges a suspension only its slice, so it is optimistic by these amounts.

## Tests that changed

| Before | Now |
|---|---|
| `guard.rs` and `guard/locks.rs`, on the guard's signals, samples and runtime locks | `isolation.rs`: the same crashes and hangs and 5 more, a held lock, blocked signals, no early timeout, a long pause, and steps that do not add up. Each failing step is in a batch whose other results must be exact. The tests of sample counts and of deferred ends went with their mechanism |
| `a_thread_local_value_fails_on_other_threads` | `a_value_that_depends_on_the_process_fails_in_concurrent_processes`. Each step process has one thread, and all inherit the same thread-local values |
| Hung steps cost the other loops at most 10 periods | They cost 0 |
| 130 loops with a hung step for 80 ms | 1,040 ms with the recovery assertions again, as before 54ca840 |

## C libraries

The file is read once, hashed, and loaded from a sealed `memfd`. Before that, each imported math function is rewritten into a
local symbol with the absolute address of the `libm` crate's function. Patching the global offset table after loading would
have missed initializers. Exporting `sin` from the executable would not work for users' own binaries without linker options.
Refusing every library that calls `sin` would have excluded most control laws.

`check-controller` passed C code with global state because noise between -1 and 1 never reached the control law. It now
compares the library's writable sections around steps, which needs no effect on the outputs, and fails a run in which no
setpoint changed.

Without the binding of math functions, the daemon test, in which two replicas have
`GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2`, never becomes healthy.

Every global symbol that a library defines now binds to the library itself. A function named `step` used to bind to the C library's.

## The step process on a busy host

The cases `steps/` at `8d7cbd9`, three runs of 3 s. The host was much busier than for the table in `docs/performance.md`, which is from `3e4606b`.

| Case | p50 us | p99 us | Work per loop, us | Missed ppm | Stolen CPU time, % |
|---|---|---|---|---|---|
| `worker-1` | 247, 258, 232 | 364, 424, 352 | 208, 180, 199 | 0, 0, 0 | 1.1, 2.1, 1.2 |
| `process-1` | 303, 323, 302 | 409, 437, 408 | 233, 286, 266 | 0, 667, 0 | 1.4, 1.5, 1.2 |
| `worker-200` | 508, 495, 468 | 1,029, 1,132, 990 | 8.3, 11.5, 8.2 | 17,147, 13,083, 13,693 | 9.4, 9.7, 10.8 |
| `process-200` | 668, 573, 575 | 1,850, 917, 1,138 | 15.0, 10.9, 10.4 | 414,433, 0, 3,437 | 23.2, 5.0, 11.3 |

No run violated a promise. In the worst one a rejoin took 107 periods.
