# The lockout trusted revoked keys

Found by an independent test of the connectors. Replaced replicas could not release a lockout, and two revoked keys
could.

**Cause.** The command queries kept the configuration of the start.

**Fix.** Each query uses that of the latest reload.

**Tests.** `test_replaced_replicas_release_a_lockout`.

**Cost.** None.
