# One response of 0xFFFF stopped a site until `arm`

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** Model 704 had only 0xFFFF for 0.2 s, and the power did not return.

**Cause.** That is -1 in a signed point, so the revert value looked changed at the panel. Likewise `701.W` read as no power.

**Fix.** Such a response of model 701, 704 or 803 is a failed read. A part of a split read counts as an action at the panel only if its flags are implemented.

**Test.** `responses_of_0xffff_are_failed_reads_and_no_action_at_the_panel`.

**Cost.** None.
