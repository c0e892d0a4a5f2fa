# Rejoins took over 50 periods without a cached module, and with 200 sites

- **Found by:** The project's own measurements.
- **How it showed:** A restarted replica first voted after 150 to 243 periods without a cache, and often after over 50 with 200 sites.
- **Cause:** It waited for the optimizing compiler, and did all the work of its start in sequence.
- **Fix:** It starts with baseline code, and the start overlaps more; [quick-rejoin](../quick-rejoin.md) has the figures. Workers that are never idle, and larger modules, can still exceed the bound.
- **Test:** `each_step_has_one_result_before_during_and_after_the_optimization` and the others in `modules::baseline`. `many_sites_rejoin.py` remains an expected failure.
- **Cost:** A second compiler.
