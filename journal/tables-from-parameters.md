# Tables that follow a parameter

A native step may fill a table on first use. The zygote's synthetic steps had the default parameters, so a table that followed a
parameter gave every loop the default's values, alike on all replicas, and `check-controller` passed it.

| Option | Result |
|---|---|
| A zygote and step processes for each parameter set | Exact, but 200 loops with their own ratings need 800 processes per worker, and a hand-over per step instead of one per 64 |
| Refuse every native controller with parameters | Breaks the reference inverter and the C example |
| The synthetic steps get the first loop's parameters, and a controller is refused if another loop's steps then differ from those in a new process | Chosen |

If all loops share one set, no process ever sees another, so the result is exact. Otherwise a replica, `apply`, `preflight` and a scenario compare the
64 synthetic steps for the loops with the extreme values of each parameter, which costs one process for each. `check-controller` varies
every parameter and compares all its recorded steps. A table on a branch that neither reaches remains a hidden input, which the promises exclude for native code.
