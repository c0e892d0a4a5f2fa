# The gateways ignored the ratings, so a 6 MW site cycled

**Found by.** An independent test of cd37a280.

**How it showed.** Each response above 5,000 kW was discarded, and `check-sunspec` failed at 6,350 V.

**Cause.** Plausible ranges and age limits came from the controller's defaults.

**Fix.** Both gateways and `check-sunspec` use `ChannelLimits`, from the loop's parameters. `LimitSource` follows `apply` without a restart. Device nodes do not learn of a `set`, so the SunSpec filter also passes a reading within 10% of the last plausible one, for the controller to judge.

**Test.** `simulation/parameters.rs`.

**Cost.** A lock per Modbus response, outside the engine's workers.
