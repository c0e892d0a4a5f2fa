# `--safe-to-stop` approved a stop that took the site to standby

An independent test of `status` cut two replicas off from the sensor node, and blocked the management port of a third. Stopping
that one was approved, and the site lost its input.

**Cause.** Only the replica to be stopped was asked whether the sensor node is alive, and its missing report counted as a no.

**Fix.** The sensor node counts as alive if any replica hears it, or if a replica that its peers hear does not report.

**Test.** `a_replica_that_votes_but_does_not_report_may_be_the_one_that_hears_the_sensor_node`.

**Cost.** A liar can refuse a stop while the sensor node is down, as it already could otherwise.
