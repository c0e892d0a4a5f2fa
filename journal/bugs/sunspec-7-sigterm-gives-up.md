# SIGTERM gave up the safe values after 0.4 s

**Found by.** An independent test of cd37a280.

**How it showed.** The equipment was busy for 2 s, and 1,000 kW flowed until the revert timer of 30 s had expired.

**Cause.** The last cycle was repeated twice, without a delay.

**Fix.** It is repeated for up to 60 s. It ends earlier once the revert timer must have set the safe values and no opening is pending, so that one dead unit does not delay the restart of all loops by 60 s.

**Test.** `a_stopping_node_*` in `simulation/stops.rs`.

**Cost.** Beside unreachable equipment that had power, a stop takes `revert_timeout_s` and about 1 s.
