# A replica that kept crashing kept the other three deadlocked

An independent test of the fix of [protocol-6](protocol-6-stall-after-pause.md) found it. The fourth replica ran for 14 of every 64 periods, and nothing was decided for over 780.

**Cause.** Rule Y needed consecutive periods in which exactly 2 peers reported, so each report of the fourth reset the count.

**Fix.** It counts the periods in which only one peer remembers its votes, however many have restarted. A report of a second such peer pauses the count and the rule.

**Test.** `outages::three_replicas_resume_beside_one_that_keeps_crashing`. **Cost.** None.
