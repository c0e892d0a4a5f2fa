# A lost response to the opening write was a lockout

**Found by.** An independent test of the gateway.

**How it showed.** The equipment executed `802.SetOp = 2` and closed the connection. The loop waited for a `dispatch`.

**Cause.** Only an answered write explained a disconnection.

**Fix.** A write that was sent and got no response explains it too.

**Test.** `a_lost_response_to_the_opening_write_does_not_lock_out`.

**Cost.** A disconnection at the panel just after an unanswered opening write counts as the gateway's own, as it does after an answered one
([gateway-11](gateway-11-panel-actions-and-scale-factor.md)).
