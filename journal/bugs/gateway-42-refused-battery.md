# A refused battery model counted as remote control

**Found by.** An independent test of the gateway's fixes.

**How it showed.** In local control, an unmapped model 802 began to answer with exception 2. The restarted actuator node wrote, without an alarm, if its
disk was empty or the list had no end model.

**Cause.** Since a fix of [gateway-33](gateway-33-models-behind-unreadable-one.md), a refused model did not count by its length. A saved address counted
only if a readable header followed it.

**Fix.** A refused model of length 62 counts as model 802 again, unless the list has that model elsewhere or an earlier scan has read another id there.
A refusal at a saved address does not end the list.

**Tests.** `a_refused_battery_gets_no_writes_from_a_node_with_an_empty_disk`, `a_refused_battery_without_an_end_model_gets_no_writes_from_a_restarted_node`,
`a_refused_model_with_the_length_of_a_battery_does_not_stop_the_writes_to_a_battery`,
`a_refused_battery_beside_a_mapped_battery_gets_no_writes`.

**Cost.** Equipment without a battery model that always refuses a vendor's model of length 62 gets no write, and raises an alarm
(`known_issue_a_refused_model_with_the_length_of_a_battery_does_not_stop_the_writes`). Its responses equal those of a refused battery, and a write in local
control is worse. That includes safe values, which are the writes that showed this bug and can raise a power limit to 100%, and an opening, which local control must also hold back.
After the last model is removed from a list without an end model, `sunspec_models/` must be deleted.

**Failed attempt.** The length did not count if another table of the site mapped model 802, as for an inverter with a separate battery. An independent test on real nodes then got 304 writes and 500 kW from
a hybrid inverter in local control, whose own model 802 was refused. The exemption also failed after 0.3 s of "busy" in the first scan, whose guess was saved. It was removed
(`known_issue_a_refused_model_with_the_length_of_a_battery_does_not_stop_the_writes_beside_a_separate_battery`).

**Open.** With an empty disk, a refused battery that neither a standard model nor the end model follows looks like the end of the list
(`known_issue_a_refused_battery_without_an_end_model_gets_no_writes_from_a_node_with_an_empty_disk`). A mapped point of model 802 makes it required.
