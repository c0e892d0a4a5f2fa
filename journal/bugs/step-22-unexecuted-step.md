# A step that never ran counted as finished

An independent test of the core found it. Without any fault, a correct replica signed another loop's old setpoints. Beside a crashed
replica and preempted step processes, they were applied. The fix of [deadline-4](deadline-4-serial-slow-steps.md) had introduced it, after 0.3.0.

**Cause.** A batch that runs out of time is cut behind its running step. If that step returned before the process answered, the caller
took the next one for the suspended step, and raised the count again. The answer to the shorter batch then vouched for a slot with its old contents.

**Fix.** The process's handle owns the count, and only lowers it. An answer also counts only if the process has advanced past the last step.

**Test.** `a_step_behind_the_end_of_a_batch_does_not_count_as_finished`. A first test with random step times failed in only 5 of 13 runs without the fix.

**Cost.** One atomic load per batch.
