# A second power loss reused periods and later undid a trip

An independent test of durability found it. Power failed again just after a new epoch, and the hosts booted with clocks
behind. Three replicas started a lower epoch, and the fourth one's abandoned epoch won the next restart.

**Cause.** The saved period was the last certified one, which stands still in an outage. Certificates are ordered by
epoch alone.

**Fix.** The timeline's own time is saved every 500 ms and when it is confirmed. A replica also drops its certificate
when 2 replicas sign a later period in a lower epoch.

**Test.** `the_saved_time_keeps_running_while_a_loop_is_stalled`,
`an_abandoned_epoch_yields_to_a_later_period_that_two_peers_sign_in_a_lower_epoch`.

**Cost.** `periods` is written during stalls too.
