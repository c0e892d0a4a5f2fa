# The equipment got no miss signal while the actuator node replaced its zygote

An independent test of c38c62bc found it. The equipment kept 500 kW for 1.6 s after the zygote was killed, and without end after it was stopped.

**Cause.** A miss calls a native `write_safe_setpoints` in a step process. The worker repeated the zygote's warm-up itself, and waited for a fork without a timeout.

**Fix.** That call waits for no zygote: another thread replaces it, and the declared safe values hold meanwhile. It waits for a fork for 0.1 s once, as it does for a stopped step process.
The node starts these processes with its workers.

**Test.** `the_safe_setpoints_wait_for_no_stopped_or_replaced_zygote`.

**Cost.** One step process per worker from the start.

**Not fixed.** Those 0.1 s. A shorter wait would replace the controller's values on a host that is merely busy.
