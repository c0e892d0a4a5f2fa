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

## Ending a step

These options were compared by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| A process for the steps | Two context switches or a spinning core per batch, on the 2 ms path |
| Let the process die, and quarantine the loop in a file | Every loop loses an epoch change per failing loop. A candidate that is never decided would disable a loop until an operator acts |
| Abandon the hung thread and start another | The thread spins for ever, the loop needs a process restart, and it does nothing for a segfault |
| A separate stack, left by a signal handler | One mechanism for both, no cost for other loops, and the loop can be retried |

The risk of continuing after a fault is that the step has overwritten something before. All pointers that it gets for
writing lead into its own stack, which has 1 MiB of inaccessible pages on both sides, so a linear overrun faults first. The
caller's stack pointer is kept outside that stack. A wild write that hits mapped memory raises no signal under any option but the first.

## Locks of the runtime

Ending a step inside `malloc` leaves an arena locked, and the next allocation or `fork` then blocks for ever. Two designs
sampled an overdue step again until it was outside the C library, and ended it anyway at a limit. A limit of 64 samples
deadlocked at once. A limit of 1,024 was released in 0.2.0 and hung CI for 90 minutes. Under load, 8 of 218 runs of the guard's
tests hung, and gdb showed a thread waiting in `malloc` for the lock of its own arena. A loop around `malloc` needed 122 samples
on average, so about e^(-1024/122) of its timeouts had to reach the limit: 8 of 17,300 did, and 6 of those deadlocked. None
came from the other suspects, a system call under the lock or a lost wake-up. The design also missed callbacks from the C
library, the loader, other signals' handlers and Rust's `print!`.

| Option | Why not, or why |
|---|---|
| Sample without a limit | Safe, but a loop around `sleep` or a long `memset` is almost never outside the library |
| Single-step to the return | AArch64 has no trap flag in user mode |
| Bind a library's imports to wrappers | Does nothing for Rust controllers |
| Walk the stack, and replace the return address of the outermost call of the runtime with a trap | Exact, and ends the step at the earliest safe instruction |

The walk uses libgcc's unwinder in the signal handler, and only for an overdue step. `_Unwind_SetGR` writes the return address
wherever the callee keeps it. On AArch64 that was tried only in a C model under QEMU, where 1,453 of 1,453 calls trapped.
A fault of the unwinder on a corrupt stack ends the step like any other. The functions that hold the locks of Rust's `stdout`
and `stderr` are found by walking the stack once from within an empty `print!`. Functions that only wait, such as
`pthread_mutex_lock` and `read`, are listed by name, and a step is ended in them if it has called them itself.

Two cases have no safe end: a call that never returns, and a crash that leaves an arena locked, as a double `free` does. The
second is found by calling `mallinfo` under a timeout after a crash in the C library. In both the process aborts after 3.3 s,
which the protocol and the service manager handle. A deadlocked replica would stay down.

With this design the tests that had hung passed 1,698 runs on 2 cores and 4,668 on 18, on a heavily loaded machine. Together
with the new tests they passed 1,080 runs on 18 cores, 86 on 2 cores with a fifth of their time stolen, and 18 under `strace`.
Six of the new tests failed in each of 5 runs on the previous code. A C++ loop around `throw` is ended too, but sometimes
through `std::terminate`, which prints a line: the trap hides the handler from the unwinder.

## Detecting the timeout

A watchdog thread would compete with the hung worker for its core. A CPU-time timer has the scheduler tick's resolution and
misses a blocked step. A timer set for each step costs two system calls. Instead each worker has a one-shot timer that a step
sets only if it is not running: one system call and one signal in two periods. The handler counts how often it finds the same
step, and sets the timer again. A preemption or a pause of any length is one sample, so it cannot cause a timeout.

That was not enough on a loaded virtual machine. In 1 of 1,433 test runs, and always under `strace`, a handler took longer to
return than the 125 us that it had set, so 9 samples arrived with no instruction between them and a correct step timed out.
A late sample at the previous one's address now does not count, and makes the next delay longer.

## Retries

A loop that still hangs is retried in every new epoch, so the full timeout would cost the other loops 5.5 periods each time.
After the first timeout the loop gets a third of a period, runs alone, executes no quick candidates, and waits for a turn that
the node grants once per period. For 4 periods after a first timeout all loops have the short timeout, because one reading
of the grid reaches many of them.

## Measurements

In the dev profile on a loaded machine, a guarded call of a trivial function takes 13 ns, and a step that sets the timer takes
2 us more. The effect on a period's latency was not measured.

| Run of 130 loops with a C controller, one of which fails | The failing loop | The others |
|---|---|---|
| `simulate`, NaN in one period | 1 miss | 0 |
| `simulate`, a segfault or an endless loop in one period | 69 misses | 0 |
| Daemons with 2 workers and a 20 ms period, an endless loop for 8 s | Missed until the reading ended | About 3 periods (395 misses under `slow_step`) |

The simulator's 0 for the endless loop is optimistic: it finishes one worker's poll before another repeats the step, so the
repetition already has the short timeout.

Without the binding of math functions described below, the daemon test, in which two replicas have
`GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2`, never becomes healthy.

## C libraries

The file is read once, hashed, and loaded from a sealed `memfd`. Before that, each imported math function is rewritten into a
local symbol with the absolute address of the `libm` crate's function. Patching the global offset table after loading would
have missed initializers. Exporting `sin` from the executable would not work for users' own binaries without linker options.
Refusing every library that calls `sin` would have excluded most control laws.

`check-controller` passed C code with global state because noise between -1 and 1 never reached the control law. It now
compares the library's writable sections around steps, which needs no effect on the outputs, and fails a run in which no
setpoint changed.
