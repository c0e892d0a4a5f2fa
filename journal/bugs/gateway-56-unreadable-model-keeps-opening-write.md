# Beside an unreadable model, a lost opening write hides a later disconnection at the panel

**Found by.** An independent test of the gateway's fixes.

**How it showed.** An opening write was not executed, and its request ended. Model 701 was busy from then on, and the gateway read the battery as connected for 2 s. A person then disconnected it, and the gateway
reconnected when model 701 returned. The window is 5 s from the write.

**Cause.** The fix of [gateway-54](gateway-54-unanswered-opening-outlives-request.md) removes the write's record only in `Position::Closed`, which needs all status models to be readable.

**Failed attempt.** The record was removed whenever no opening was requested. That fixed this case in the simulation, but lost a lockout in a trial of `PositionTracker`: a second request's lost write, 4 s after the first,
got a new record, which explained a disconnection at 7 s. A fix must keep the first write's time, and only stop it from explaining a disconnection.

**Open.** `known_issue_an_unanswered_opening_write_does_not_hide_a_disconnection_while_the_inverter_is_unreadable`.
