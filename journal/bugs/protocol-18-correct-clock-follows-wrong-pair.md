# A replica that booted with a correct clock followed two with wrong ones

An independent test of the first clock fixes found it. Three hosts booted, two of them an hour ahead, and the timeline moved although the fourth replica had kept running.

**Cause.** Only an established replica refused a long move for tentative peers. The third followed the pair, and the three confirmed each other.

**Fix.** A tentative replica refuses it too while an established peer is near its own time. While one peer has not answered, it waits 16 periods.

**Test.** `timeline::a_replica_that_boots_with_a_correct_clock_stays_with_the_established_one`. **Cost.** Those 16 periods.
