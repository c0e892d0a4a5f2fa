# A write just past the state reached other loops

An independent test of users' controllers found it. An index that was one too high put another loop's value into a quarter of the setpoints.

**Cause.** The alignment to 64 bytes leaves up to 63 bytes before the guard page, which all loops shared.

**Fix.** Those bytes, and 64 before the state and the setpoints, hold a canary. A changed one ends the step with SIGSEGV.

**Test.** `a_write_just_outside_the_state_or_the_setpoints_crashes`.

**Cost.** Up to 254 bytes are written and compared per call of a C function.

**Far overruns.** A guard of 1 MiB let a wrong 32-bit index reach the library's data, the heap and the other loops' slots. In a step process, the state, the setpoints
and the stack now lie between guards of 32 GiB, which take only address space. Under `RLIMIT_AS` the former sizes apply, because an independent test found
limits at which the guards fitted and left no heap. The tests are `a_write_with_any_32_bit_index_into_the_state_the_setpoints_or_the_stack_crashes` and
`guard_regions_leave_a_step_its_heap_under_a_limit_on_the_address_space`.

**Still open.** A write past a heap block or a static array, or with a wild pointer or 64-bit index, can reach another loop. Write protection cannot help: the manual lets a
step allocate, and fill a table on first use at any time.

A process per loop was built, and made `known_issue_an_out_of_bounds_write_into_a_shared_table_reaches_another_loop` keep its promise. It was not kept, because a
worker then misses a period of 2 ms. These are the shortest of 1,500 batches of `examples/c/pressure.c`, on one core of a loaded host:

| Loops | Shared process | A process per loop | First batch, with a process per loop |
|---|---|---|---|
| 50 | 0.03 ms | 1.1 ms | 43 to 75 ms |
| 200 | 0.08 ms | 6.8 ms | 190 to 266 ms |
