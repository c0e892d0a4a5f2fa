# Discarded candidates kept their workers

Independent tests of deadlines and of lying replicas found it (deadline-5, and the misses of step-10). Two loops with a step of 55 ms and an inconsistent source
missed every second period on 3 workers, where sequential execution missed none. A step that hung on a liar's invented reading cost up to 44% of the deadlines.

**Cause.** A candidate's step ran to its end in one time slice. A suspended one ran until its timeout, and two of those held back the loop's decided step.

**Fix.** An undecided step runs in short slices. Each visit publishes the priority of its suspended steps, and a worker chooses again between two slices:
decided, likely, alternative. Once the replica has prepared a value in a recovery ballot, only that one is likely. Only decided steps hold a loop back.

A discarded step gives up its worker after its current slice. Its process is killed unless the step can finish in idle time. Killing each would take
thousands of forks per second at 2 ms, and would lose the tables that steps compute on first use.

The first version also killed each discarded step that had exceeded its estimate. An independent test showed that such a step may be computing a table: its replacement started that
again, and on scarce cores 544 of 1,200 deadlines were missed instead of 53. Up to 4 such steps per worker now go on in idle time. If one hangs, none does for 1,000 periods.

A decided step is never discarded, even if a checkpoint replaces its result, because its timeout must still raise the alarm.

**Tests.** `a_discarded_step_that_exceeds_its_estimate_finishes_in_idle_time`, `discarded_candidates_cost_no_deadline_that_sequential_execution_meets`. In `a_crash_or_a_hang_on_a_value_that_is_never_decided_costs_no_deadline_and_no_state`
the hung step must now end before its timeout.

**Cost.** A decided step can wait for one slice: Δ/4, or 100 us at the default Δ. Each slice pauses the step process, so below a Δ of 2 ms a candidate runs
uninterrupted if the other workers suffice for the decided steps, or if it ends by 7Δ and the last period was not contested. The first version lacked that
second exception and killed short steps too: on real processes at 2 ms, it added 110 us to a step of 900 us, and doubled the misses of two contested loops.

A killed process takes its tables with it. A controller that runs on the worker cannot be interrupted.

**What remains.** A step process can take 450 us to end its first slice, because one timer serves several batches. Two contested loops of 700 us on 3 workers
at 2 ms, which is beyond the promised 400 us, missed 41 and 55% in two runs on a busy host, against 35 and 40% before, and 19 and 27% with sequential execution.
