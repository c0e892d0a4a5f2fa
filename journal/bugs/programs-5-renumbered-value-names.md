# After `deploy`, `mode=stop` was confirmed as another value

An independent test of cd37a280 found it. The loop kept 800 kW.

**Cause.** Clients, gateways and reports use the configured controller's value names, and nothing compared them with a deployed one's.

**Fix.** A replica refuses a switch to a controller that lacks one of the configured names with its number, unless it names no value of that signal. The check is in `validate_switch`, so an already deployed controller still loads.

**Test.** `a_deployed_controller_must_keep_the_value_names`.

**Cost.** Such a controller needs `apply`. Added names must be given as numbers until then.
