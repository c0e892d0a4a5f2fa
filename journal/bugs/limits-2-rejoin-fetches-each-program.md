# A rejoin took 4 to 7 ms for each loop with its own parameters

An independent test of cd37a280 found it. With 600 such loops, a replica with an empty disk exceeded the bound of 50 periods.

**Cause.** It fetched and synced each program by itself.

**Fix.** It fetches new programs in bundles, compiles them, and saves them together.

**Test.** `a_replica_with_an_empty_disk_fetches_the_programs_of_all_loops_in_bundles`.

**Cost.** None.
