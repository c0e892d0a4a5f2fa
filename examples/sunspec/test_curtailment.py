"""The gateway with a controller whose safe value is not 0: a power limit, with a trip that is held through misses."""

import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from deployment import EXAMPLE_DIRECTORY, FIRST_PORT, HOST, ROOT_DIRECTORY, TIMEOUT_S, Deployment, wait_until
from field_equipment import BUSY, FieldEquipment
from test_field_equipment import PERIOD_MS, Loop, serve_equipment


def create_curtailment_deployment(directory: Path) -> Deployment:
    deployment = Deployment(directory, 50, loop_count=1, has_parameters=False)
    deployment.replace_text("period_us = 50000", f"period_us = {PERIOD_MS}000")
    options = ["-O2", "-shared", "-fPIC", f"-I{ROOT_DIRECTORY}/include"]
    subprocess.run(["cc", *options, EXAMPLE_DIRECTORY / "test_curtailment.c", "-o", directory / "law.so"], check=True)
    deployment.replace_text('controller = "inverter"', 'controller = "curtailment"\ncontroller_library = "law.so"')
    table = f"""[[site.sunspec]]
addresses = ["{HOST}:{FIRST_PORT}"]
channels = {{ power = "701.W" }}
setpoints = {{ power_limit = {{ point = "704.WMaxLimPct", limit = 100 }}, contactor = "unused" }}
"""
    deployment.path.write_text(deployment.path.read_text().rpartition("[[site.sunspec]]")[0] + table)
    return deployment


@contextmanager
def run_tripped_deployment(directory: Path, initial_point: str) -> Iterator[tuple[Deployment, FieldEquipment, Loop]]:
    """Dispatches a power limit of 0% once `initial_point` is at 100%, and waits until the equipment has it."""
    deployment, equipment = create_curtailment_deployment(directory), FieldEquipment()
    equipment.implement_power_limit()
    with serve_equipment(equipment), deployment.run_nodes():
        loop = Loop(deployment, 0, equipment)
        loop.wait_for_integer(initial_point, 10_000)
        deployment.run_command("dispatch", "--all", "percent=0")
        loop.wait_for_integer("704.WMaxLimPct", 0)
        yield deployment, equipment, loop


def test_neither_an_error_nor_the_revert_timer_ends_a_held_trip(tmp_path: Path) -> None:
    with run_tripped_deployment(tmp_path, "704.WMaxLimPctRvrt") as (deployment, equipment, loop):
        write_count, equipment.model_exceptions = len(equipment.writes), {704: BUSY}
        time.sleep(2)
        equipment.model_exceptions = {}
        time.sleep(4)
        wait_until(lambda: not deployment.list_alarms(0), loop.describe_state)
        assert ("704.WMaxLimPct", 10_000) not in equipment.writes[write_count:]
        assert equipment.get_integer("704.WMaxLimPctRvrt") == 0


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_a_restart_of_the_actuator_node_does_not_end_a_held_trip(tmp_path: Path, signal_number: int) -> None:
    with run_tripped_deployment(tmp_path, "704.WMaxLimPct") as (deployment, equipment, loop):
        for process in deployment.processes.values():
            process.send_signal(signal_number)
        deployment.processes["actuator0"].wait(TIMEOUT_S)
        # The node must not depend on the read-back.
        loop.set_integer("704.WMaxLimPct", 10_000)
        write_count = len(equipment.writes)
        deployment.start_node("actuator0")
        wait_until(lambda: "704.WMaxLimPct" in dict(equipment.writes[write_count:]), lambda: equipment.writes[-5:])
        assert ("704.WMaxLimPct", 10_000) not in equipment.writes[write_count:]


def test_a_power_limit_without_a_revert_timer_is_enabled_again(tmp_path: Path) -> None:
    deployment, equipment = create_curtailment_deployment(tmp_path), FieldEquipment()
    equipment.implement_power_limit()
    equipment.set_integer("704.WMaxLimPctRvrtTms", -1)
    with serve_equipment(equipment), deployment.run_nodes():
        loop = Loop(deployment, 0, equipment)
        deployment.run_command("dispatch", "--all", "percent=40")
        loop.wait_for_integer("704.WMaxLimPct", 4000)
        loop.set_integer("704.WMaxLimPctEna", 0)
        loop.wait_for_integer("704.WMaxLimPctEna", 1)


def test_sigterm_gives_the_end_of_safe_setpoints_that_change_in_steps(tmp_path: Path) -> None:
    deployment, equipment = create_curtailment_deployment(tmp_path), FieldEquipment()
    equipment.implement_power_limit()
    with serve_equipment(equipment), deployment.run_nodes():
        deployment.run_command("dispatch", "--all", "percent=10")
        Loop(deployment, 0, equipment).wait_for_integer("704.WMaxLimPct", 1000)
        deployment.processes["actuator0"].terminate()
        deployment.processes["actuator0"].wait(TIMEOUT_S)
        assert dict(equipment.writes)["704.WMaxLimPct"] == 10_000
