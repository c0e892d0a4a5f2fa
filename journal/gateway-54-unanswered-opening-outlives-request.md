# An opening write that never arrived hid a later disconnection at the panel

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The connection closed before an opening write was executed. The request to open ended, and the gateway read the battery as connected for 2 s. A person then disconnected it, and the gateway
reconnected without an alarm.

**Cause.** An unanswered write explained any disconnection for 5 s ([gateway-38](gateway-38-lost-opening-response.md)).

**Fix.** It explains none once its request has ended and a later read has shown the switch as closed.

**Test.** `an_unanswered_opening_write_does_not_hide_a_disconnection_after_the_end_of_its_request`.

**Cost.** An unanswered write that takes effect only after that read locks out.
