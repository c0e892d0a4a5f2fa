# Steps that turned slow together ran on one worker

An independent test of deadlines found it. When the steps of 40 loops went from microseconds to 3 ms, 3 to 5 periods of 100 ms were missed, with 2 of 3 workers idle.

**Cause.** Earlier durations sized a batch, the time slice applied to each of its steps, and results returned only with the whole batch.

**Fix.** A batch ends after one time slice, in a step process, on the worker and in the simulator. The steps that have not started return to their shard,
and count as slow until 8 in a row have been quick. So one slow loop among 200 does not end batching.

Three related mistakes went with it. A worker that finished another's suspended step waited for that worker's whole batch, which held the pool's lock.
That step stayed on the first worker's core. And a sleeping worker learnt of a new slow step, or of a timer that another worker had set in its lane, only when a lease expired.

**Tests.** `steps_that_turn_slow_together_miss_nothing`, `the_timer_of_a_slow_steps_output_wakes_the_worker_of_its_shard`, and on real step
processes `a_batch_ends_by_elapsed_time_although_each_step_fits_its_time_slice`.

**Cost.** A clock reading per batch and per 8 untimed steps on the worker; two readings and a second lock per batch in a step process. The steps before a
suspended one are executed again, as before.
