# A leak reached the results of other loops

An independent test of users' controllers found it. A step that returned early or gave NaN when `malloc` failed kept its exhausted process, and the replicas' states split.

**Cause.** Only a crash replaced a step process.

**Fix.** A process that holds over 512 MiB is retired between batches. If a step meets a limit on
memory, threads or descriptors anyway, `errno` shows it. The step then counts as crashed, and is repeated in an unused process.
A step can overwrite `errno`, so the loader also binds a C library's `malloc`,
`calloc`, `realloc`, `aligned_alloc` and `posix_memalign` to functions that record a failure.

That left `mmap`, C++'s `new` and Rust's `try_reserve`. The rule is now independent of the function: a batch that ends above 576 MiB has no
results, and allocations fail only 512 MiB above that. So each step with a result could allocate its full share.

Nothing repaired a loop whose replicas all had different states. A replica now restarts the loop after two checkpoints in a row
that no peer has signed and 2 have contradicted. A new epoch then starts from the newest certificate.

**Test.** `a_loop_resumes_after_failures_in_different_periods_have_split_its_states`,
`a_leaking_step_that_handles_a_failed_allocation_keeps_its_results`, `leaked_threads_fail_no_step`,
`a_leaking_step_that_overwrites_errno_keeps_its_results`.

**Cost.** In a step process: two accesses of `errno` and of a flag per step, a call per allocation, and one `pread` per batch (2.3 us on a loaded AMD EPYC). A process that leaks quickly can reach 1,088 MiB. A step whose own
allocation fails in an unused process now crashes, even if it handles that.
