# A crash on another branch disabled the check for tables from parameters

An independent test of cd37a280 found it: `set rating_kw=400` was confirmed, and the native controller kept 900 kW.

**Cause.** All 64 synthetic steps were one call, and a crash in any of them counted as "no difference".

**Fix.** Each of the four episodes is compared by itself, and only the failing ones are left out. A table that only those reach remains k14.

**Test.** `a_crash_on_another_branch_does_not_hide_a_value_that_a_step_keeps_from_its_parameters`.
