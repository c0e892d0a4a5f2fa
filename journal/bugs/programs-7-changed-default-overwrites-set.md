# A controller with another default overwrote a `set`

An independent test of cd37a280 found it. The file's unedited 1000 kW replaced a confirmed 400.

**Cause.** An artifact recorded only the file's values that were no defaults, so a changed default looked like an edit.

**Fix.** It records all stated values. See [the programs' history](../program-history.md).

**Test.** `a_controller_with_another_default_keeps_a_set_and_a_stated_value`, and `a_set_without_a_history_survives_unedited_files`.

**Cost.** A loop's first command downloads the running file.
