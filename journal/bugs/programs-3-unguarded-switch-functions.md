# One `set` or `deploy` ended all four replicas

An independent test of cd37a280 found it, and programs-9, in which a module's slow `initialize_state` stalled the other loops for 17 to 39 periods.

**Cause.** For a switch, `initialize_state` and `apply_parameters` ran in the replica's own process, and a module's initial state had the fuel of a start.

**Fix.** Both are now functions of a step process, whose answer the replica decodes. The initial state has the limits of a conversion. A crash of `apply_parameters`
counts as the controller's refusal only if it repeats, and a timeout never does, so that one host's stall cannot give one replica another program.

A configuration's own parameters and loops are still evaluated in the process that loads it. `apply` makes those same calls before any node has the file.

**Tests.** `switch_isolation`, and `a_slow_initial_state_is_refused_for_a_switch`.

**Cost.** One hand-over per new parameter set and per deployed loop. A controller whose initial state takes over 4 ms, or 4 million units of fuel, needs `apply` instead of `deploy`.
