# A replayed request took the turn of a real one

Independent tests of the data path and of earlier leads found it. Without a key, repeating one clock request stopped a site, and repeating
one `FETCH` kept a restarted replica out.

**Cause.** Both had a rate limit that served the first request of each interval.

**Fix.** Every clock request is answered, and the answer is charged to its link's share in the fair queue, so a flood gets only idle time. A
`FETCH` that needs a certificate replaces a stored one that does not, and is not replaced by one before its reply.

**Tests.** `device_links::a_replayed_clock_request_costs_no_deadline` and `state_transfer::a_replayed_fetch_does_not_displace_one_that_needs_a_certificate`.

**Cost.** Two clock readings per answer, and up to two replies to `FETCH` per loop and Δ instead of one.
