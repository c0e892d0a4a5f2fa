"""Trigger: model 701 is unreadable, its header included, and the actuator node restarts (not in the control).
Expected: a trip disconnects the battery."""

from harness import *

equipment = Equipment().start_server()
with Deployment(create_mapping([equipment]), period_us=200_000) as deployment:
    deployment.start_at_power([equipment], 100)
    equipment.find_failure = lambda model_id, _point: BRIDGE_TIMEOUT if model_id == 701 else None
    if not IS_CONTROL:
        deployment.stop_nodes(["actuator0"], signal.SIGKILL)
        deployment.start_nodes(["actuator0"])
    deployment.dispatch_power(0, mode=3)
    exit_with_verdict(wait_until(lambda: not equipment.is_connected(), 10))
