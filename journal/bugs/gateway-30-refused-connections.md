# A silent battery delayed a trip by seconds on equipment with 2 connections

Found by an independent test of the gateway's fixes. A trip of 0.16 s took up to 5.6 s.

**Cause.** After a timeout, both nodes compete for the free connection. Each refusal counted as silence, so the next
attempts waited 1 s and 3 s.

**Fix.** After a response, 8 refusals cause no quiet time. The sensor node releases its second connection after each
timeout. The four trips of the reproducing script then took 0.2 to 1.0 s.

**Test.** `test_refused_connections_cause_no_quiet_time`.

**Cost.** Equipment that closes a connection on an early request takes 4 s longer to reconnect.
