# An opening write that never arrived hid a later disconnection at the panel

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The connection closed before an opening write was executed. The request to open ended, and the gateway read the battery as connected for 2 s. A person then disconnected it, and the gateway
reconnected without an alarm.

**Cause.** An unanswered write explained any disconnection for 5 s ([gateway-38](gateway-38-lost-opening-response.md)).

**Fix.** It explains none once its request has ended and a later read has shown the switch as closed, provided that all status models are readable ([gateway-56](gateway-56-unreadable-model-keeps-opening-write.md)).

**Test.** `an_unanswered_opening_write_does_not_hide_a_disconnection_after_the_end_of_its_request`.

**Cost.** An unanswered write that takes effect only after that read locks out.

**Open.** An independent test on real nodes found another needless lockout, with two tables. The first opening write is not executed. The second is, but loses its response, and the request ends during the next, slow read.
The record has the time of the first write, so the read between the writes removes it (`known_issue_a_lost_opening_write_and_a_lost_response_to_its_repetition_do_not_lock_out`;
`a_lost_opening_response_and_a_slow_read_do_not_lock_out` is the case with one write). The alarm asks for a `dispatch`. Comparing the read with the time of the last write was not tried.
