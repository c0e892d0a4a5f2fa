# `check-controller` took a finite sum for NaN

An independent test of the fix of step-16 found it. A moving average with sums of type `double` failed with "the state holds NaN".

**Cause.** The state's types are unknown. Such a sum has about 30 fraction bits, so its low word has the bits of a `float` NaN in 1 of 512 steps.

**Fix.** The low word of a `double` looks like a `float` above 10^30 over 50 times as often as like NaN. An offset no longer counts if it does so over 10 times as often,
and its 8 bytes are never a NaN. Skipping every finite `double` would miss half of all stored `float` NaNs.

A constant `double`, such as 2,147,483,647, has that low word in every step, and the same bytes as a NaN before the `float` 27.999998. It now passes if it is an integer,
is the same in each such step, and its high word is no `float` with at most 3 decimals.

**Test.** The last rows of `check_controller_fails_what_differs_in_a_new_process_or_fails_outside_the_step`.

**Cost.** A `float` that is nearly always above 10^30 and rarely NaN passes. So does a NaN just before a constant `float` with a magnitude of 26 to 28 and more than 3 decimals.
A constant `double` with that low word that is no 32-bit integer still fails; its bytes cannot be told from such a pair.
