# After a link outage, `deploy` switched the whole fleet at once

An independent test of cd37a280 found it, and fleet-17, in which one site's link rolled a working controller back everywhere.

**Cause.** Sites that had not answered at first formed one last stage, whether or not any site had passed. A site that stopped answering counted as a fault of the controller.

**Fix.** One rule gives the size of every stage, from the number of sites that have been observed without a fault. Late sites join as they answer. A silent site
has neither failed nor passed. So that a controller which silences its sites cannot reach all of them one by one, the deployment stops once they are more than one and outnumber the passed ones.

**Tests.** `sites_that_answer_late_get_a_controller_in_stages` and `a_site_that_does_not_answer_has_no_fault_and_keeps_a_suspected_one`.
`only_a_new_fault_in_two_successive_statuses_counts` used silence as its fault, and now uses recurring misses.
