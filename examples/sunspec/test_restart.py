"""What the actuator node remembers through a restart."""

import time
from pathlib import Path

from deployment import wait_until
from field_equipment import FieldEquipment
from test_field_equipment import Loop, create_deployment, serve_equipment


def test_reversed_power_is_remembered_through_a_restart(tmp_path: Path) -> None:
    deployment, equipment = create_deployment(tmp_path, 1), FieldEquipment()
    # The controller sees no reversal, so only the gateway can end it.
    deployment.replace_text('= "701.W"', "= { constant = 0 }")
    with serve_equipment(equipment), deployment.run_nodes():
        loop, compute_power_kw = Loop(deployment, 0, equipment), equipment.compute_power_kw
        equipment.compute_power_kw = lambda setpoint_kw: -setpoint_kw
        loop.dispatch_power()
        loop.wait_for_alarm("against its setpoint")
        loop.wait_for_power(0)
        wait_until(lambda: list(tmp_path.rglob("reversed_power.json")), loop.describe_state)
        deployment.processes["actuator0"].kill()
        deployment.processes["actuator0"].wait()
        equipment.compute_power_kw, write_count = compute_power_kw, len(equipment.writes)
        deployment.start_node("actuator0")
        time.sleep(5)
        loop.wait_for_alarm("against its setpoint")
        assert not any(integer for name, integer in equipment.writes[write_count:] if name == "704.WSet")
        deployment.run_command("arm", "--all")
        wait_until(lambda: equipment.powers_kw[-1] > 100, loop.describe_state)
