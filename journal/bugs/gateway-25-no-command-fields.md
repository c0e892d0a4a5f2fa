# No command could release the lockout of a controller without command fields

Found by an independent test of the clients and connectors. The safe value opened the contactor, so each restart locked
out, and `dispatch` refused the controller.

**Cause.** The mapping was accepted although its lockout needs a command.

**Fix.** Such a mapping is refused, with both remedies. Other controllers without command fields are reconnected at the
panel.

**Tests.** `test_a_mapping_that_locks_out_at_each_restart_needs_a_command_field`.

**Cost.** Such a deployment needs a command field or another mapping before the upgrade.
