# `apply` ignored an edit to the default value

An independent test of cd37a280 found it. A rating of 4000 kW from `set` stayed after the file got the default of 2500.

**Cause.** An artifact recorded only the file's values that were no defaults, so stating one changed nothing.

**Fix.** It records all stated values, so the edit is set once, also by a repeated `apply`. See [the programs' history](../program-history.md).

**Test.** `a_newly_stated_default_replaces_a_set_once_even_if_its_apply_was_deferred`.

**Cost.** As for programs-7.
