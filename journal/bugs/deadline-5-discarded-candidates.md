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

## The first contested period

**Cause.** The second exception above let a candidate run to its end. In the first contested period a decided step then waited for it, so eager execution missed a deadline that sequential execution met, in
virtual time too. A step process could also take 450 us to end its first slice, because one timer serves several batches.

**Fix.** The worker that finds the waiting step interrupts such candidates with a signal, which costs nothing in other periods. A first slice that preempts has its own timer.

**Tests.** `the_first_contested_period_costs_no_deadline_that_sequential_execution_meets`, and on real step processes `an_interrupt_suspends_only_an_interruptible_step_which_can_then_finish`.
The simulator models an interrupt by slices without a cost. The gain on real processes at 2 ms was not measured.

## What remains

**Workers that outnumber the cores.** Two loops of 2 ms at a period of 10 ms, a source that loses 30% of its frames, and four replicas with 3 workers each ran on 3 cores of a busy host. Of 400 deadlines, release 0.3.0
missed 2 to 7 in three of four runs and 61 in one, the slices above 38 to 71, and sequential execution 0 to 7. A profile showed the same processor time for the steps in both eager versions, a few percent more
for slices and new processes, and the cores about 90% occupied. Discarded steps take idle workers, but the cores are not idle.

| Attempt | Result in alternating runs |
|---|---|
| A lower real-time priority for all candidates | Fewer misses in 8 of 8 pairs, but the median latency rose from 5.5 to 6.2 ms with one loop: a likely step is decided while it runs |
| Only for alternative and discarded ones | No gain |
| Interrupts instead of all slices | More misses, presumably because a wrong candidate runs for longer before it yields |

None was kept. `tests/known_issues/deadlines/eager_on_shared_cores.py` is an expected failure.

**A step of 942 us beside a liar** misses nothing in virtual time. On real processes that scenario leaves 80 us for a hop and none for the hand-over to a step process, and needs over 20 idle cores. It was not measured again.
