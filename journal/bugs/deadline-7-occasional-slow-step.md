# A step that was slow only sometimes had no candidates

An independent test of deadlines found it. Beside a crashed replica and an inconsistent source, a step that was slow in every fifth period missed each of those.

**Cause.** The lower of the last two durations made the loop quick. A quick loop has no alternatives, and after a discarded observation it does not even execute the next.

**Fix.** A suspension makes the loop slow at once, and selects its candidates again. A loop whose step has once been too long to wait for a recovery ballot keeps
all candidates. Only suspended steps count for that, because their duration is processor time.

For the first slow step, the observation must run. It now does while at most 8 loops of a shard have had theirs discarded, unless the loop's last suspended step never returned.

**Tests.** `a_step_that_is_slow_in_every_fifth_period_misses_nothing` and `the_first_slow_step_beside_an_inconsistent_source_misses_nothing`.

**Cost.** Up to 8 more quick steps per shard in a contested period. With more contested loops than that, the first slow step of a process can still miss.
