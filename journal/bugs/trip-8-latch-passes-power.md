# The latch let full power pass beside a kept setpoint

**Found by.** An independent test of the connectors.

**How it showed.** A controller that keeps its contactor closed through misses delivered 2,000 kW while `latched` was raised.

**Cause.** Any kept value counted as a trip, and the whole agreed vector then passed.

**Fix.** The latch takes only the trip values from the agreed vector. A quantity that the controller keeps at any value is no trip. Unless
the result equals the signed vector, the device gets it as the held values of a miss, and the checker verifies that a quorum signed the
trip.

**Rejected.** Applying the controller's safe version of the agreed vector: no replica has signed it, and it has the new power if the
controller keeps the power.

**Test.** `a_trip_passes_the_latch_without_the_power_whatever_is_kept_or_ramped` and `the_latch_admits_a_trip`.

**Cost.** The periods of a latched trip count as misses, and the inverter's cooling is 100 % in them.
