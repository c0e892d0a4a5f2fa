# A pending command of a new numbering was dropped

A review of the code found it, and an independent test of dispatch showed it on real nodes.
The replicas accepted it, but the step ignored it if 4 commands with default numbers had
taken effect meanwhile.

**Cause.** A new numbering needs a default number before it, and the record of that command had been evicted.

**Fix.** If the history is full, a default number of the newest command serves too.

**Test.** `a_pending_command_of_a_new_numbering_outlasts_the_record_of_the_default_number_before_it`.

**Cost.** A number below half of the highest can also start a numbering if the default number took effect only after its
issue.
