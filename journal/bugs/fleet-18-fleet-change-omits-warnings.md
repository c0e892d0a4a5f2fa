# `set --fleet` omitted the warning about a clamped command

An independent test of cd37a280 found it. So did `deploy` and `rollback`.

**Cause.** A fleet's results had no room for the warnings.

**Fix.** Each loop's result has them, and the text lists each with its sites.

**Test.** `a_change_of_a_fleet_reports_its_warnings`.

**Cost.** None.
