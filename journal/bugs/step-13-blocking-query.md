# A blocking `write_safe_setpoints` made other loops miss

An independent test of users' controllers found it. A call of 60 ms cost them a twelfth of their periods.

**Cause.** The 4 ms were processor time, and a blocked call got 108 ms.

**Fix.** Each time slice that the process ends itself counts towards the 4 ms. A limit on real time was rejected: a process that waits for
a core would lose a held trip.

**Test.** `the_time_for_which_a_query_blocks_counts_towards_its_timeout`.

**Cost.** None. A function that also blocks signals still gets 108 ms.
