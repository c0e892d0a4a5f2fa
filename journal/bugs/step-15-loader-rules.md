# The loader refused exact functions and accepted host-dependent code

An independent test of users' controllers found it. It refused `remquo` and `nexttoward`, and accepted `__builtin_cpu_supports` and `long double` arithmetic.

**Cause.** Its list lacked the two functions, and it examined only symbols.

**Fix.** `remquo` is pinned and `nexttoward` is listed. On x86-64 the loader decodes the code with `iced-x86`, and refuses `cpuid`, x87
arithmetic and approximate reciprocals.

**Test.** `remquo_and_nexttoward_are_available`, `instructions_that_depend_on_the_processor_are_refused_in_a_stripped_library`.

**Cost.** One dependency. A library is refused even if it never executes such an instruction.
