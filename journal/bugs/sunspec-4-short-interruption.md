# With a longer age limit the power returned in one step

**Found by.** An independent test of cd37a280.

**How it showed.** With `reading_age_max_ms = 1000` or `resume_timeout_s = 5`, the power went from 0 to 2,000 kW in 0.15 s after write errors.

**Cause.** The gateway's interruption of the feedback was a constant, computed from the defaults.

**Fix.** `ChannelLimits::feedback_timeout` comes from the loop's parameters, and follows `apply`. Device nodes do not learn of a `set`, so a step at the end of an interruption is also treated like a clamp, and becomes a ramp.

**Test.** `the_power_ramps_after_an_interruption_with_any_timeouts_of_the_controller`.

**Cost.** A site with longer timeouts waits that much longer after an interruption or a start of the actuator node.
