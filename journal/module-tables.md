# Which tables a module's snapshot may hold

**Problem.** All loops share the snapshot from which steps start. It kept what a synthetic step had written, if two trial runs with other
parameters and loop ids agreed. That was the second fix of this kind, and programs-1 showed three more ways past it. No finite number of trials shows that a table is constant.

| Option | Result |
|---|---|
| More trials | Rejected for that reason |
| A snapshot per loop and parameter set, stored as a patch | Exact for parameters and ids, but not for a table that follows a reading. Each start and each `set --all` would compute every table once per loop: 200 times 227,450 units of fuel for the inverter, and a minute for a table of 0.3 s. Estimated, not built |
| Track which bytes follow from the input | A step fills a table on a branch that the input selects, so every table would count. Not built |
| No snapshot beyond the constructors | Exact, but a table cannot follow the period, and the inverter's solver does |
| A snapshot after a call that gets only the period | Chosen. It is exact by construction, costs a step nothing, and replaces the trials |

**Cost.** A module built for 0.5.0 that fills a table in its step still has right results, but pays for that table in each step: 227,450 units of fuel for
the inverter. A table of over 256 KiB on the heap, or beyond a step's fuel, fails the step. `check-controller` reports both, and the changelog has the step.
Native code keeps its trials, since [a process per parameter set](tables-from-parameters.md) costs too much; that is k14.

Two tests used a table of first use to test the snapshot. They now use `prepare_module`, with the same sizes and limits.
