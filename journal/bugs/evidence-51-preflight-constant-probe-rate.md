# `preflight` passed late probes, and failed links without a fault

An independent test of the first fix of [evidence-41](evidence-41-preflight-burst-loss.md) found both. A link that delayed 30% of its datagrams by 80 ms passed.
Twelve nodes on 2 cores all failed with 33% loss.

**Cause.** Probes were sent at a constant rate. One that a later probe overtook gave no sample, and the probes of many peers overflowed a responder's socket buffer.

**Fix.** Each probe waits for its answer again, and an outage is weighted by its duration afterwards. The first link now fails with a p99 of 81 ms, and the twelve nodes pass.

**Test.** `a_probe_that_is_delayed_without_delaying_later_ones_is_a_sample`.

**Cost.** See evidence-41.
