# A leak reached the results of other loops

An independent test of users' controllers found it. A step that returned early or gave NaN when `malloc` failed kept its exhausted process, and the replicas' states split.

**Cause.** Only a crash replaced a step process.

**Fix.** A process that holds over 512 MiB is retired between batches, 64 MiB before allocations fail. If a step meets a limit on
memory, threads or descriptors anyway, `errno` shows it. The step then counts as crashed, and is repeated in an unused process.
Repeating every panic there was rejected: it costs a fork per period. A step can overwrite `errno`, so the loader also binds a C library's `malloc`,
`calloc`, `realloc`, `aligned_alloc` and `posix_memalign` to functions that record a failure. A step that leaks 64 MiB within 5 ms in another
way, such as `mmap`, C++'s `new` or Rust's `try_reserve`, and overwrites `errno` can still get wrong results. With single allocations of over 64 MiB they can last, since the process can stay below 512 MiB.

Nothing repaired a loop whose replicas all had different states. A replica now restarts the loop after two checkpoints in a row
that no peer has signed and 2 have contradicted. A new epoch then starts from the newest certificate.

**Test.** `a_loop_resumes_after_failures_in_different_periods_have_split_its_states`,
`a_leaking_step_that_handles_a_failed_allocation_keeps_its_results`, `leaked_threads_fail_no_step`,
`a_leaking_step_that_overwrites_errno_keeps_its_results`.

**Cost.** In a step process: two accesses of `errno` and of a flag per step, a call per allocation, a clock reading per batch, and one `pread` per 5 ms. A step whose own
allocation fails in an unused process now crashes, even if it handles that.
