# Vote batches without statements displaced the actuator node's records

An independent test of the data path found it: 100,000 such batches per second lost over 45,000 blocks of records in 10 s.

**Cause.** The limit on recorded unused votes counted statements. **Fix.** A batch counts as at least one.

**Test.** `unused_votes::tests::batches_without_statements_count_against_the_limit`. **Cost.** None.
