# A restarted sensor node missed a battery alarm

Found by an independent rerun of the cases. Model 701 was unreadable, its header included, and the sensor node restarted. A battery alarm then gave
only standby.

**Cause.** The list of models is linked, so the scan never reached model 802, whose address was only in memory.

**Fix.** The sensor node saves the addresses, and tries the saved one of a model that the scan does not find. Each read confirms the model's id.

**Test.** `test_a_restarted_sensor_node_reads_the_models_behind_an_unreadable_one`.

**Cost.** One small file per piece of equipment.

**Open.** A node with an empty disk has no address. An actuator node uses none, because it writes a trip even if the read fails, and an outdated
address could change another point. After its restart it writes nothing until the list is readable (`actuator_restart_with_unreadable_model.py`).
