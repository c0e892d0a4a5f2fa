# `check-controller` passed a pointer in the state and a global that is written once

An independent test of users' controllers found it. The cluster then applied nothing, or a synthetic reading.

**Cause.** All processes of the check were forks of one zygote, after its warm-up.

**Fix.** The command also starts itself again, and executes the recorded steps there in reverse order, without a warm-up. Comparing the
global variables before the warm-up would have failed the constant tables that the manual allows.

**Test.** `check_controller_fails_what_differs_in_a_new_process_or_fails_outside_the_step`.

**Cost.** One more pass over the steps. A pointer shows only with address space randomization.
