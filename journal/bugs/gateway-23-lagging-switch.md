# A lagging switch locked out on the gateway's own disconnection

Found by an independent test of the clients and connectors. An opening write took effect after its request had ended,
and was taken for a local action.

**Cause.** The lagging read-back had returned the position to closed.

**Fix.** An opening write explains a disconnection for 5 s, whatever the position.

**Tests.** `a_disconnection_that_takes_effect_after_its_request_is_undone`.

**Cost.** None.
