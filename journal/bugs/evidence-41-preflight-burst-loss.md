# `preflight` passed a link that was down 40% of the time

An independent test of the operator's tools dropped all datagrams of one link for 400 ms of every second. `preflight` counted 1% as lost.

**Cause.** Each probe waited for its answer, a lost one for 100 ms. So an outage had a hundredth of the probes that its duration deserves.

**Fix.** Three or more lost probes in a row count as the probes that are otherwise sent in their time. Two do not, because independent losses of 1% cause
such pairs. Probes at a constant rate were [undone](evidence-51-preflight-constant-probe-rate.md).

**Tests.** `an_outage_of_a_link_counts_with_its_share_of_the_time`, `only_three_or_more_lost_probes_in_a_row_count_by_their_duration`.

**Cost.** A peer that stalls for over 300 ms shows as loss. An outage of up to 200 ms still counts as one or two lost probes.
