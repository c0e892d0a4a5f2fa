"""Trigger: with revert_timeout_s = 0 (control: 3), 704.WMaxLimPct is disabled at the panel while it is 100.
Expected: it stays disabled until a `dispatch`."""

from harness import *

suffixes = ["", "Ena", "Rvrt", "EnaRvrt", "RvrtTms", "_SF"]
equipment = Equipment(initial_integers={f"704.WMaxLimPct{suffix}": 0 for suffix in suffixes}).start_server()
mapping = create_mapping([equipment], f"revert_timeout_s = {3 if IS_CONTROL else 0}")
with Deployment(
    mapping.replace('"unused"', '{ point = "704.WMaxLimPct", limit = 100 }'), period_us=200_000
) as deployment:
    deployment.start_nodes(["actuator0"])
    require_precondition(
        wait_until(lambda: equipment.get_integer("704.WMaxLimPctEna"), 30), "the function was not enabled"
    )
    deployment.stop_nodes(["actuator0"], signal.SIGTERM)
    equipment.set_integer("704.WMaxLimPctEna", 0)
    deployment.start_nodes(["actuator0"])
    exit_with_verdict(not wait_until(lambda: equipment.get_integer("704.WMaxLimPctEna"), 10))
