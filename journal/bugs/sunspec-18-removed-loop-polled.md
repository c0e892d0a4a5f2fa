# A removed loop's slow equipment was still polled

**Found by.** An independent test of cd37a280.

**How it showed.** It got about 70 requests from 5 to 20 s after the removal.

**Cause.** The task of the second connection outlived its poller.

**Fix.** Dropping the poller aborts it.

**Test.** `a_stopped_poller_sends_no_request_on_its_second_connection`.

**Cost.** None.
