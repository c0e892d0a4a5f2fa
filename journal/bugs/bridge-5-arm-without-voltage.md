# `arm` was refused forever for an inverter without its battery

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** The inverter read 0 V while the contactor was open, so the trip for undervoltage and the refusal of `arm` kept each other.

**Cause.** `arm` had come to refuse every trip.

**Fix.** A trip that opens no switch permits `arm` if the battery is open, the inverter reads no voltage, and `802.SetOp` is the only switch. That contactor connects nothing to the grid, and the trip keeps the power at 0.
An inverter's switch stays refused, since no reading tells its open breaker from a dead grid. It must be closed at the panel.

**Test.** `during_a_trip_for_a_dead_bus_arm_closes_only_a_batterys_contactor`.

**Cost.** In a real outage of the grid, `arm` closes such a battery.
