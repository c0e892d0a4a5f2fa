# A panic in the warm-up failed every step for good

An independent test of the fix of step-23 found it. A step panicked under a `Mutex` on a synthetic reading that no sensor reported, and no loop ever applied a setpoint.

**Cause.** The zygote caught the panic, and every step process inherited the poisoned lock.

**Fix.** After a panic, a new zygote repeats the warm-up without that step and the rest of its episode. A first version kept the zygote if the check of
[step-27](step-27-fork-per-panic.md) found no poisoned lock, and was undone with that. A second one executed only the steps before the panic.
An independent test then had the first step panic for lack of a command: no table was computed, and the other loops missed 85% of their deadlines.

**Test.** `a_lock_that_a_step_or_the_warm_up_poisons_fails_no_other_step`, `the_warm_up_computes_a_table_although_its_steps_without_a_command_panic`.

**Cost.** A warm-up with panics is executed up to 5 times. Tables that only the skipped steps need are computed by real steps.

**Still open.** The trial run also goes on with the poisoned lock, so its later steps tell no control laws apart
(`known_issue_a_lock_that_the_trial_run_poisons_hides_a_changed_control_law`). A new process after a panic would change stored fingerprints, and recognizing
those would cost every changed controller a third trial run. That was not built.
