# A battery directly behind a refused model was missed

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The equipment always refused model 713, which preceded an unmapped model 802. The gateway wrote in local control if model 802 became readable only
after the start, or if it was refused at a restart of the node and the list had no end model.

**Cause.** The list ended at model 713, and the periodic check read only that header. A saved address counted only if it was exactly that of the refusal.

**Fix.** If the list ends in a refusal without a battery, the actuator node also checks the refused addresses behind it, one per standard length. Each saved model at or behind the refusal counts.

**Tests.** `a_late_battery_directly_behind_a_refused_model_is_found`, `a_refused_battery_directly_behind_a_refused_model_gets_no_writes_from_a_restarted_node`.

**Cost.** Equipment with neither an end model nor a battery gets one more read in every third write cycle. If it replaces a battery at the same address, `sunspec_models/` must be deleted.
