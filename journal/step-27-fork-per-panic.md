# A loop that kept panicking made the other loops miss

An independent test of the fix of step-23 found it. Beside 16 panicking loops, the other 16 missed 97% of their deadlines. One panic per 100 periods
made a loop with a table on a rare branch miss 93%.

**Cause.** Each panic retired its process, so the worker waited for a fork, and the tables were lost.

**Fix.** A lock is poisoned while the panic unwinds, after the panic hook. The hook hashes the executable's static variables and the controller's fields, and a second panic
hashes them again. The process is retired only if they differ, or if the step has panicked twice or on another thread. That misses a lock behind a pointer. So a panic at another
location than the process's first retires it too, and that step runs again in another process.

**Tests.** `a_panic_that_poisons_no_lock_keeps_its_process_and_the_tables_of_the_warm_up`, `a_lock_that_a_step_or_the_warm_up_poisons_fails_no_other_step`.

**Cost.** A second panic and two hashes per panic. Panics under a lock, at alternating locations, or with over 2 MiB of static variables or an allocator that keeps its state there, still cost a fork each.
A poisoned lock behind a pointer goes unnoticed if the code handles it without a panic, or with one at the first one's location.
