# A bundle of large programs exceeded the size of an upload

An independent test of cd37a280 noted it as a lead: 256 programs with 128 long parameter names have over 4 MiB. Version 2 of the artifact has a further table, which made that more likely.

**Cause.** A bundle was limited only by its number of programs.

**Fix.** It is also limited by their size. A replica answers with those that fit, and the client fetches the others singly.

**Test.** `large_and_many_programs_are_split_into_bundles_that_can_be_uploaded`. It was not shown on running nodes.

**Cost.** None.
