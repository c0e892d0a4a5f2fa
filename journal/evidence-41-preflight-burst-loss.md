# `preflight` passed a link that was down 40% of the time

An independent test of the operator's tools dropped all datagrams of one link for 400 ms of every second. `preflight` counted 1% as lost.

**Cause.** Each probe waited for its answer, a lost one for 100 ms. So an outage had a hundredth of the probes that its duration deserves.

**Fix.** One thread sends probes at a constant rate, and another receives the answers. The interval includes the shortest round trip, so a slow
link gets no more probes than before. A probe that was sent during another's round trip gives no delay sample, so a stall still counts once.

**Test.** `an_outage_of_a_link_counts_with_its_share_of_the_time`.

**Cost.** One more thread per peer, and 100 ms for the last answers. A peer that stalls until its socket buffer overflows shows as loss.
