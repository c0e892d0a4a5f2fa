# A loop that kept panicking makes the other loops miss (open)

An independent test of the fix of step-23 found it. Beside 16 panicking loops, the other 16 missed 97% of their deadlines. One panic per 100 periods
made a loop with a table on a rare branch miss 93%.

**Cause.** Each panic retired its process, so the worker waited for a fork, and the tables were lost.

**Tried.** A lock is poisoned while the panic unwinds, after the panic hook. The hook hashes the executable's static variables and the controller's fields, and a second panic
hashes them again. The process is retired only if they differ, or if the step has panicked twice or on another thread. That misses a lock behind a pointer. So a panic at another
location than the process's first retires it too, and that step runs again in another process.

That took the healthy loops from 5,746 misses to 0.

**Undone.** An independent test of that fix panicked under an `Arc<Mutex>`, which the other steps read with `lock().map_or(..)`. The process was kept, and the other loops
applied a wrong setpoint in 600 of 600 periods. That is worse than their misses. Nothing outside the step can tell a poisoned lock on the heap from a table that was filled there.
A process of its own for the panicking loop would keep the poison for that loop, whose results would then depend on which worker runs it.

**Tests.** `a_poisoned_lock_on_the_heap_changes_no_other_loops_setpoint`, and the expected failure `known_issue_a_panic_that_poisons_no_lock_keeps_its_process`.

**Cost.** This bug is the cost of the fix of [step-23](step-23-poisoned-lock.md); 0.3.0 kept the process, with its poisoned locks. A step that fails with a NaN setpoint costs no fork.
