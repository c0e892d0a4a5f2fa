# The loader refused a library with a static C++ runtime

An independent test of the fixes linked a controller with `-static-libstdc++`. Version 0.3.0 loaded it, and the check of
instructions refused it for `cpuid`.

**Cause.** That runtime brings `std::random_device` with it, whether or not it is used.

**Fix.** The check passes over the functions of that class. `check-controller` finds a step that calls them, as it finds `rand`.
A library that is stripped of those symbols, or that links the runtime's `long double` formatting, is still refused.

**Test.** `the_random_device_of_a_static_cpp_runtime_is_no_reason_for_a_refusal`.

**Cost.** One copy of the code at loading.
