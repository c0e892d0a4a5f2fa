# An import from retired hosts was deleted unused

An independent test of the operator's tools found it. Four new hosts started without the command, and without a refusal.

**Cause.** Unknown keys were dropped, and the invalid certificates were only counted.

**Fix.** An invalid certificate in an import is a refusal. For unknown keys it prints a `carry_over` line that accepts
exactly those keys.

**Test.** `an_import_from_hosts_that_left_the_configuration_needs_a_decision`.

**Cost.** One more line in the configuration.
