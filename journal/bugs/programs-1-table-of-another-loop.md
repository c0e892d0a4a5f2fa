# A module ran with a table of another loop's parameters

An independent test of cd37a280 found it: after a confirmed `set limit_kw=500`, a loop gave 2,500 kW.

**Cause.** The snapshot kept what a synthetic step with the default parameters had written, unless two further trial runs differed.
A switch parameter, a rare mode or a loop id above 2 hid the difference from those runs.

**Fix.** No step contributes to the snapshot. Only `prepare_module` does, which gets nothing but the period. [The design note](../module-tables.md) has the options.

**Test.** `a_table_that_differs_between_loops_is_not_shared`, with two tables that are equal in most loops.

**Cost.** A module that fills a table in its step computes it in every step, until it is rebuilt with `prepare_module`.
