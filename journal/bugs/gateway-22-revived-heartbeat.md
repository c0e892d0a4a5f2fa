# A discarded response revived a frozen heartbeat

Found by an independent test of the clients and connectors. After 0.1 s of corrupt responses the site ran for 3 s on
frozen battery readings.

**Cause.** The heartbeat was recorded before the plausibility check.

**Fix.** Only responses that pass `ResponseFilter` reach it.

**Tests.** `a_discarded_response_does_not_revive_the_heartbeat`.

**Cost.** None.
