# A leak reached the results of other loops

An independent test of users' controllers found it. A step that returned early or gave NaN when `malloc` failed kept its exhausted process, and the replicas' states split.

**Cause.** Only a crash replaced a step process.

**Fix.** A process that holds over 512 MiB is retired between batches, 64 MiB before allocations fail. If a step meets a limit on
memory, threads or descriptors anyway, `errno` shows it. The step then counts as crashed, and is repeated in an unused process.
Repeating every panic there was rejected: it costs a fork per period. A step that leaks 64 MiB within 5 ms and also overwrites `errno`
can still get wrong results. With single allocations of over 64 MiB they can last, since the process can stay below 512 MiB.

Nothing repaired a loop whose replicas all had different states. A replica now restarts the loop after two checkpoints in a row
that no peer has signed and 2 have contradicted. A new epoch then starts from the newest certificate.

**Test.** `a_loop_resumes_after_failures_in_different_periods_have_split_its_states`,
`a_leaking_step_that_handles_a_failed_allocation_keeps_its_results`, `leaked_threads_fail_no_step`.

**Cost.** In a step process: two accesses of `errno` per step, a clock reading per batch, and one `pread` per 5 ms. A step whose own
allocation fails in an unused process now crashes, even if it handles that.
