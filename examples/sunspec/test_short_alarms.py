"""An alarm that ends while no step runs."""

import signal
import time
from pathlib import Path

from field_equipment import FieldEquipment
from test_field_equipment import Loop, create_deployment, serve_equipment
from test_field_faults import EMERGENCY_STOP


def test_an_alarm_in_missed_periods_trips_although_the_feedback_is_withheld(tmp_path: Path) -> None:
    deployment, equipment = create_deployment(tmp_path, 1), FieldEquipment()
    with serve_equipment(equipment), deployment.run_nodes():
        loop = Loop(deployment, 0, equipment)
        replicas = [deployment.processes[name] for name in ["replica0", "replica1"]]
        loop.dispatch_power()
        loop.set_integer("802.LocRemCtl", 1)
        loop.wait_for_alarm("stale_input: .*applied_active_power")
        for process in replicas:
            process.send_signal(signal.SIGSTOP)
        for integer in [0, EMERGENCY_STOP, 0]:
            loop.set_integer("701.Alrm", integer)
            time.sleep(1)
        for process in replicas:
            process.send_signal(signal.SIGCONT)
        loop.wait_for_alarm("tripped: .*emergency stop")
