# The check of the list of models stopped the power once a minute

Found by an independent test of the gateway's fixes. The equipment had no end model, and ignored reads beyond its last model.

**Cause.** Each check waited for `timeout_ms`, so all readings became stale.

**Fix.** Once the check has cost a connection, it waits only 10 ms longer than the reconnection took. Ending the checks was
rejected, because a second battery that appears late would go unnoticed.

**Test.** `only_the_first_unanswered_list_check_waits_for_the_request_timeout`.

**Cost.** Such equipment still gets a new connection once a minute.
