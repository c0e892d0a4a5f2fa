# A reconnecting write was repeated after a bridge's timeout

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The equipment executed `802.SetOp = 1`, and its bridge answered that and all requests for 4 s with exception 11. A person disconnected at the panel in that time. The gateway reconnected without an alarm.

**Cause.** Any exception counted as proof that the write had no effect, so a later cycle repeated it.

**Fix.** After exception 11 or 5 ("acknowledge") to any of its attempts, a reconnecting write counts as executed, like one whose response is lost.

**Test.** `a_closing_write_with_an_unknown_outcome_does_not_undo_a_disconnection_at_the_panel`.

**Cost.** If none of the write's three immediate attempts is executed, the loop locks out after 30 s. Those attempts remain, so that one sporadic timeout needs no `dispatch`; they undo a panel action that falls between them.
