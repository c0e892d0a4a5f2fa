# A discarded candidate raised `step_failed`

An independent test of lying replicas found it. A liar's invented reading crashed a step, and all correct replicas raised the critical alarm.

**Cause.** The observer raised it for every record of a failed step.

**Fix.** It waits for the outcome of that period: a failed slot, a restart of the loop, or a checkpoint that skips it raises the alarm,
and a successful step does not.

**Test.** `a_failure_raises_no_alarm_if_its_period_has_a_successful_step`.

**Cost.** One map entry per loop in the observer.

The deadlines that a hang on such a reading cost have [their own entry](deadline-5-discarded-candidates.md).
