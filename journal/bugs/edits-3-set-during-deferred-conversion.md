# edits-3: a `set` during a deferred conversion was not checked against it

- **Found by** an independent test of ffcf00ea. It also shows in cd37a280.
- **How it showed:** `set limit=5000` after `apply --defer` of a controller that allows 3,000 was confirmed, and every step failed after the restart.
- **Cause:** `apply` checks the values that the loops have then. The replicas refused only a later change of the controller.
- **Fix:** while a conversion is stored, they check values that differ from the file's at its period, and refuse them if it has another controller, which they have not loaded.
- **Test:** `parameter_edits::a_set_is_refused_while_another_controller_is_deferred` and `a_set_must_be_valid_at_a_deferred_period`.
- **Cost:** the operator must finish or undo a deferred change of the controller before a `set`, even before a valid one.
