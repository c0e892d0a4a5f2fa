# A stalled step was not repeated beside a suspended one

A code reading of the scheduling found it, and a simulation showed it. With one replica down, slow observations and an inconsistent source, one stalled worker cost 2 or 3 deadlines.

**Cause.** A stall causes one repetition of the shard's running steps. That skipped every loop with a suspended step, so a loop's other candidate stayed with the stalled worker,
even once it was decided.

**Fix.** The repetition skips only the suspended candidates themselves. Their ids are part of the visit, so both copies of the shard agree.

**Test.** `a_stalled_step_is_repeated_beside_a_suspended_candidate_of_its_loop`.

**Cost.** 8 bytes per entry of the visit log. In 112 simulations with stalls, the misses went from 98 to 93, and rose in none.
