# A node with an empty disk took the ended trip of its refusing partner

An independent test of 9714d959 saw it once. The partner had stopped during a trip and missed two more. Both nodes then refused the loop.

**Cause.** A node ignores its partner's trip if it is two trips further itself. An empty one got the report before its first quorum, and took the trip as if it had applied it.

**Fix.** It takes the trip only as [a bound](../applied-trips.md#bounds), so the order of the report and the quorum no longer matters.

**Test.** `a_node_with_an_empty_disk_is_stopped_by_its_partners_trip_only_until_two_more_have_followed`.

**Cost.** Such a node applies an abandoned state that has two trips more than its partner's open one.
