# A restarted sensor node missed a battery alarm

Found by an independent rerun of the cases. Model 701 was unreadable, its header included, and the sensor node restarted. A battery alarm then gave
only standby.

**Cause.** The list of models is linked, so the scan never reached model 802, whose address was only in memory.

**Fix.** The sensor node saves the addresses, and tries the saved one of a model that the scan does not find. Each read confirms the model's id.

**Test.** `test_a_restarted_sensor_node_reads_the_models_behind_an_unreadable_one`.

**Cost.** One small file per piece of equipment.

**An actuator node, and an empty disk.** Neither had an address, so a trip did not reach the battery. A scan now continues after an unreadable
header: at a saved address, or after the length of a standard model, if the header there has the expected id. The skipped model gets no write
until a read confirms its id, so an outdated address changes no other point. The tests are `nodes_with_empty_disks_trip_behind_an_unreadable_standard_model`,
`restarted_nodes_trip_behind_any_unreadable_models`, `an_outdated_address_gets_no_write` and
`test_restarted_nodes_with_empty_disks_trip_behind_an_unreadable_model`. A scan takes up to 8 more reads and one per saved address, of which one
may time out. An unreadable model with the length of model 802 counts as that model, so the node writes nothing until it can read it, as
[gateway-4](gateway-4-unknown-control.md) requires. An independent test showed that this stopped all writes to equipment that always refuses
a vendor's model of that length, so a refused model counts only by a saved address, or as the only possible battery ([gateway-42](gateway-42-refused-battery.md)).

**Open.** With an empty disk, nothing gives the length of an unreadable model that has no fixed one, or of two in a row
(`known_issue_nodes_with_empty_disks_trip_behind_an_unreadable_vendor_model`).

**Failed attempt.** A scan tried every length from 256 down, and accepted only the exact id and length of a standard model. In the simulation, with 10 ms per request, the trip of both open cases then
came after 1 to 9 s. But on equipment without an end model, one refused battery model delayed a voltage trip to as much as 2.4 s, against 0.3 s without the search, and each start took 1.7 s longer.
The skipped registers can also hide a battery in local control.
