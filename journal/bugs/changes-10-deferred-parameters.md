# Deferred parameters never took effect

An independent test of cd37a280 found it. `apply --defer` said that a restart would activate them.

**Cause.** A state names its program, and only a signed command switches that.

**Fix.** `apply --defer` names the loops whose parameters need a second `apply`, which then sets them. A restart still sets none: nodes cannot sign a command, and replicas that restart at different times must agree on the period of a switch.

**Test.** `a_newly_stated_default_replaces_a_set_once_even_if_its_apply_was_deferred`.

**Cost.** None.
