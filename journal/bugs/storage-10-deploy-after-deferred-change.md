# A `deploy` after a deferred change kept all replicas from starting

- **Found by:** An independent test of cd37a280.
- **How it showed:** After a power loss all four exited with 2, because the deployed controller could not be converted to the stored period.
- **Cause:** Only `apply` checked the conversion, for the states of that moment.
- **Fix:** A replica that has stored another controller or period refuses a switch of the controller. `--defer` of a controller with other
  command fields needs `--keep nothing`, because a later command would fail in the same way.
- **Test:** `no_controller_is_deployed_while_a_conversion_is_deferred` and
  `a_deferred_controller_with_other_command_fields_needs_keep_nothing`.
- **Cost:** A `deploy` waits until the change is finished or undone.
