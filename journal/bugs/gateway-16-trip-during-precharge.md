# A trip during the precharge locked out

Found by an independent test of the plant. The site waited for a `dispatch` although only the gateway had operated the
switch.

**Cause.** An opening request while closing always locked out.

**Fix.** It locks out only if an indicator has opened, or the switch no longer reads what the gateway wrote.

**Tests.** `a_disconnection_during_the_precharge_does_not_lock_out`.

**Cost.** None.
