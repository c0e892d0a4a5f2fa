# `apply` of a controller that renumbered a value name kept the stored numbers

- **Found by:** Reading, after programs-5.
- **How it showed:** A stored `stop` would have meant `boost` to the new controller.
- **Cause:** Only `deploy` compared the names.
- **Fix:** `apply` compares those of the command fields with the former controller's, from its library or from the running replicas, and needs `--keep nothing` for a conflict.
- **Test:** `a_controller_that_renumbers_a_value_name_keeps_no_command`.
- **Cost:** A renamed value needs that option too, because nothing tells it from a reused number.
