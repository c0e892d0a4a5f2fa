# A loopback or partial answer for a node's own name kept it down or cut off

An independent test of the network found both: a host that booted before its network exited with 2, and a node whose A query failed bound to IPv6.

**Cause.** Any successful lookup replaced the saved address, and the resulting mismatch with the peers was a permanent error or only logged.

**Fix.** A lookup keeps an earlier address of a better class (not loopback, then IPv4) beside the answer. A node binds that one if the host still has it,
and keeps using its peers' too. Otherwise, if its name gives a worse class than a peer's address, it exits with 75 and is started again.

**Test.** `hosts::a_loopback_or_partial_answer_does_not_replace_the_own_address`.

**Cost.** A move from IPv4 to IPv6 by DNS alone can take a second restart. A name that always resolves to loopback causes repeated starts, each with the error in the log.
