# A lost response to the opening write was a lockout

**Found by.** An independent test of the gateway.

**How it showed.** The equipment executed `802.SetOp = 2` and closed the connection. The loop waited for a `dispatch`.

**Cause.** Only an answered write explained a disconnection.

**Fix.** A write that was sent and got no response explains it too, but only in a read within 5 s of the first such write. An independent test
of the first fix, which had no such bound, got a disconnection at the panel undone that came 20 s into a failure of the link. Likewise,
no write explains a disconnection if its switch was last read over 5 s before it.

**Tests.** `a_lost_response_to_the_opening_write_does_not_lock_out`, `an_unanswered_opening_write_does_not_explain_a_much_later_disconnection`.

**Cost.** A disconnection at the panel within 5 s of an unanswered opening write counts as the gateway's own, as it does after an answered one
([gateway-11](gateway-11-panel-actions-and-scale-factor.md)).
