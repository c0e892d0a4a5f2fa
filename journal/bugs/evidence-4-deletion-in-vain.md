# A request deleted incidents and then failed

An independent test of the evidence tools requested a recording that could not fit. The node deleted an earlier outage, and then
reported that the request waits in memory.

**Cause.** Room was made for one second at a time, so each deletion freed enough for its second.

**Fix.** Nothing is deleted unless the rest of the incident can be made to fit, with its seconds to come estimated from the mean
of those pending. An incident that cannot fit now stays pending for long, so the recorder goes on to the less severe ones
instead of stopping at it.

**Test.** `a_request_that_cannot_fit_deletes_nothing_and_holds_back_no_other_incident`.

**Cost.** An incident that is larger than all it may replace now waits whole, where a part of it was saved before. If its last 3
s are much larger than the estimate, they can still have to wait.
