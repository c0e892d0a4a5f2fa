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

Ending a step inside `malloc` could leave a lock held. An overdue step is therefore sampled again, for up to 26 ms, while it
is in the C library or unwinding, unless it stays in one system call, which means that it is blocked. A limit of 64 samples,
with any repeated address counting as blocked, deadlocked a loop around `malloc`: such a loop is rarely outside the library,
and a slow signal delivery leaves the address unchanged. The cost is that an endless loop around a long `memset` ends late.

## Detecting the timeout

A watchdog thread would compete with the hung worker for its core. A CPU-time timer has the scheduler tick's resolution and
misses a blocked step. A timer set for each step costs two system calls. Instead each worker has a one-shot timer that a step
sets only if it is not running: one system call and one signal in two periods. The handler counts how often it finds the same
step, and sets the timer again. A preemption or a pause of any length is one sample, so it cannot cause a timeout.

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
