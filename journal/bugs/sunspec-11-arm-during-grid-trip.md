# `arm` closed a switch during a grid trip

**Found by.** An independent test of cd37a280.

**How it showed.** At 1.25 pu, `arm` wrote `715.OpCtl = 1` and exited with 0.

**Cause.** The gateway compared only with the operator's trip setpoints.

**Fix.** It uses the controller's trip ranges too, and waits during the unknown-state setpoints.

**Test.** `arm_is_refused_during_a_grid_trip`.

**Cost.** After a disconnection at the panel, `arm` is refused during the inverter's 300 s, in which no power flowed before either.
