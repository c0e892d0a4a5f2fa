"""The gateway on running nodes, against server.py. Build them first: cargo build"""

import asyncio
import csv
import json
import re
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from pymodbus.constants import ExcCodes

from deployment import (
    FIRST_PORT,
    HOST,
    ROOT_DIRECTORY,
    STALL_MONITOR,
    TIMEOUT_S,
    Deployment,
    call_between_requests,
    run_coroutine,
    wait_until,
)
from server import Equipment, create_model

ACTUATOR_METRICS_PORT = 7901
MODEL_IDS = [701, 703, 704, 715, 802, 803]
# Of these, the gateway knows only some points.
PARTIAL_MODEL_IDS = [702, 705, 706, 711, 712]
COMMAND = ["active_power_kw=100", "reactive_power_kvar=-50", "mode=1"]
# The controller may lead its reference by 20 kW.
POWER_MAX_W = 120_000
TEST_POWER_W = 125_000


class ObservedEquipment(Equipment):
    """Records the power after each write, and has faults."""

    def __init__(self, port: int, **options: Any) -> None:
        super().__init__(**options)
        self.set_value("1.SN", str(port))
        self.port, self.powers_w = port, list[float]()
        self.reactive_powers_var = list[float]()
        self.pending_exponents = list[int | None]()
        self.refused_point = self.frozen_point = ""
        self.is_silent, self.delay_s = False, 0.0
        self.start_serving()

    def repair_faults(self) -> None:
        self.refused_point = self.frozen_point = ""
        self.is_silent, self.delay_s = False, 0.0
        self.set_value("701.Hz", 60)
        self.set_value("704.WSetRvrtTms", 3)
        self.set_scale_factor(1)

    def start_serving(self) -> None:
        self.server = run_coroutine(self.start_server(HOST, self.port))

    def stop_serving(self) -> None:
        run_coroutine(self.server.shutdown())

    def set_scale_factor(self, exponent: int | None) -> None:
        power_w = self.get_value("704.WSet")
        self.set_value("704.WSet_SF", exponent)
        self.get_point("704.WSet").value = int(power_w / 10 ** (exponent or 0))

    def schedule_scale_factor(self, exponent: int | None) -> None:
        """It changes just before the next read of model 704. A change just before a write is a known issue."""
        self.pending_exponents.append(exponent)

    def set_value(self, name: str, value: float | str | None) -> None:
        if name != getattr(self, "frozen_point", ""):
            super().set_value(name, value)

    def freeze_point(self, name: str) -> None:
        self.set_value(name, 0)
        self.frozen_point = name

    def write_point(self, name: str, data: bytes) -> ExcCodes | None:
        if name == self.refused_point and any(data):
            return ExcCodes.DEVICE_FAILURE
        super().write_point(name, data)
        self.advance_time()
        self.powers_w.append(self.get_value("701.W"))
        self.reactive_powers_var.append(self.get_value("701.Var"))
        return None

    async def handle_request(
        self, _function: int, start: int, address: int, count: int, registers: list[int], values: Sequence[int] | None
    ) -> ExcCodes | None:
        if self.delay_s:
            await asyncio.sleep(self.delay_s)
        if self.is_silent:
            await asyncio.sleep(1)
            return ExcCodes.DEVICE_BUSY
        # A scan reads only the 2 registers of the header.
        if self.pending_exponents and address == self.models[704].model_addr and count > 2:
            self.set_scale_factor(self.pending_exponents.pop(0))
        return await super().handle_request(_function, start, address, count, registers, values)

    def read_state(self) -> str:
        return str(call_between_requests(self.describe_state))

    def wait_for_state(self, pattern: str) -> None:
        wait_until(lambda: re.match(pattern, self.read_state()), self.read_state)

    def wait_for_command(self) -> None:
        self.wait_for_state("100 kW, -50 kvar, connected, revert timer running")


@contextmanager
def serve_equipment(port: int = FIRST_PORT, **options: Any) -> Iterator[ObservedEquipment]:
    equipment = ObservedEquipment(port, **options)
    try:
        yield equipment
    finally:
        equipment.stop_serving()


def scrape_metrics() -> dict[str, str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{HOST}:{ACTUATOR_METRICS_PORT}/metrics", timeout=TIMEOUT_S) as response:
        lines = response.read().decode().splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))


def check_alert(directory: Path, before: dict[str, str], after: dict[str, str]) -> None:
    """Evaluates the packaged rules on two scrapes."""
    assert shutil.which("promtool"), "promtool is not on PATH; .ci/run shows how to get it"
    labels = {"node": "actuator0", "site": "site0", "alarm": "device_failed", "severity": "critical"}
    summary = "actuator0 cannot read or write the equipment of 1 loops of site0. `quorumloop status` gives the cause."
    alert = {"exp_labels": labels, "exp_annotations": {"summary": summary}}
    test = {
        "interval": "15s",
        "input_series": [
            {"series": name, "values": f"{before[name]} {value}"} for name, value in after.items() if "device" in name
        ],
        "alert_rule_test": [
            {"eval_time": "0s", "alertname": "QuorumloopDeviceFailed"},
            {"eval_time": "15s", "alertname": "QuorumloopDeviceFailed", "exp_alerts": [alert]},
        ],
    }
    rules = {"rule_files": [str(ROOT_DIRECTORY / "packaging/prometheus/alerts.yml")], "tests": [test]}
    path = directory / "alerts.test.yml"
    path.write_text(json.dumps(rules | {"evaluation_interval": "15s"}))
    subprocess.run(["promtool", "test", "rules", path], check=True, timeout=TIMEOUT_S)


def test_the_manual_leads_to_a_loop_that_drives_the_server_and_fails_safely(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, period_ms=50, loop_count=1, controller="droop")
    deployment.path.write_text(deployment.path.read_text() + "[ride_through]\n")
    with serve_equipment() as equipment:
        # An earlier client has left a setpoint that is not enabled.
        call_between_requests(equipment.set_value, "704.WSet", 2_000_000)
        assert "site0/0: commissioned" in deployment.run_command("check-sunspec", "--commission", answer="y\n")
        assert max(equipment.powers_w) == TEST_POWER_W
        equipment.powers_w.clear()
        with deployment.run_nodes():
            assert "actuator0 is running" in deployment.commission_equipment(expected_status=2)
            metrics = scrape_metrics()
            deployment.run_command("dispatch", "--site=site0", *COMMAND)
            deployment.processes["replica1"].kill()
            equipment.wait_for_command()

            equipment.stop_serving()
            deployment.wait_for_alarm(0, f"device_failed: {HOST}:{FIRST_PORT} unit 1: cannot connect")
            deployment.wait_for_alarm(0, "stale_input")
            check_alert(tmp_path, metrics, scrape_metrics())
            counter = 'quorumloop_device_errors_total{node="actuator0",site="site0"}'
            assert int(scrape_metrics()[counter]) > int(metrics[counter])
            equipment.wait_for_state("0 kW, 0 kvar, connected, revert timer stopped")
            write_count, started_at = len(equipment.powers_w), time.monotonic()
            equipment.start_serving()
            equipment.wait_for_command()
            # The dispatch ramp adds 12.5 kW per period, so it is below 80 kW for 0.3 s.
            has_ramped = any(0 < power_w < 80_000 for power_w in equipment.powers_w[write_count:])
            assert has_ramped or STALL_MONITOR.measure_stall_s(started_at, time.monotonic()) > 0.2

            deployment.processes["actuator0"].kill()
            equipment.wait_for_state("0 kW, 0 kvar, connected, revert timer stopped")
            assert call_between_requests(equipment.get_value, "704.WSetEna") == 1
            deployment.start_node("actuator0")
            equipment.wait_for_command()
            deployment.processes["actuator0"].terminate()
            assert deployment.processes["actuator0"].wait(TIMEOUT_S) == 0
            assert equipment.powers_w[-1] == 0
        assert 0 <= min(equipment.powers_w) <= max(equipment.powers_w) <= POWER_MAX_W


class Fault(NamedTuple):
    inject: Callable[[ObservedEquipment], object]
    alarm_patterns: list[str]


NO_FEEDBACK = "stale_input: .*applied_active_power"
FAULTS = {
    "scale_factor_not_implemented": Fault(
        lambda equipment: equipment.schedule_scale_factor(None), ["704.WSet_SF is not implemented", NO_FEEDBACK]
    ),
    "scale_factor_changed": Fault(lambda equipment: equipment.schedule_scale_factor(5), ["704.WSet is 5, expected 1"]),
    "write_refused": Fault(
        lambda equipment: setattr(equipment, "refused_point", "704.VarSet"),
        ["cannot write 704.VarSet: Modbus exception 4"],
    ),
    "revert_timer_not_implemented": Fault(
        lambda equipment: equipment.set_value("704.WSetRvrtTms", None), ["704.WSetRvrtTms is not implemented"]
    ),
    "revert_timer_stopped": Fault(
        lambda equipment: equipment.freeze_point("704.WSetRvrtRem"), ["the revert timer does not run"]
    ),
    "reading_not_implemented": Fault(
        lambda equipment: equipment.set_value("701.Hz", None), ["701.Hz is not implemented", "stale_input: .*frequency"]
    ),
    "heartbeat_stopped": Fault(
        lambda equipment: equipment.freeze_point("802.Hb"), ["802.Hb has not changed", "stale_input: .*dc_voltage"]
    ),
    "no_response": Fault(
        lambda equipment: setattr(equipment, "is_silent", True), ["no response within timeout_ms = 500", "stale_input"]
    ),
}


def test_each_fault_stops_only_its_own_loop_with_an_alarm_until_it_is_repaired(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, period_ms=100, loop_count=len(FAULTS) + 1, settings="interval_ms = 100")
    deployment.replace_text("limit = 1210", "limit = 70")
    with ExitStack() as stack:
        *faulty, healthy = all_equipment = [
            stack.enter_context(serve_equipment(FIRST_PORT + index, base_address=[40000, 0, 50000][index % 3]))
            for index in range(len(FAULTS) + 1)
        ]
        stack.enter_context(deployment.run_nodes())
        for equipment in all_equipment:
            equipment.powers_w[:] = [0]
        deployment.run_command("dispatch", "--site=site0", *COMMAND)
        for equipment in all_equipment:
            equipment.wait_for_command()

        for equipment, fault in zip(faulty, FAULTS.values(), strict=True):
            call_between_requests(fault.inject, equipment)
        for loop_id, fault in enumerate(FAULTS.values()):
            for pattern in fault.alarm_patterns:
                deployment.wait_for_alarm(loop_id, pattern)
            faulty[loop_id].wait_for_state("0 kW, 0 kvar")
        healthy.wait_for_command()

        for equipment in faulty:
            call_between_requests(equipment.repair_faults)
        for equipment in all_equipment:
            equipment.wait_for_command()
        deployment.wait_for_health()

        # Bit 4 is a warning of low temperature, and bit 1 an alarm of high temperature.
        call_between_requests(faulty[0].set_value, "802.Evt1", 1 << 4)
        call_between_requests(healthy.set_value, "802.Evt1", 1 << 1)
        healthy.wait_for_state("0 kW, 0 kvar, disconnected")
        deployment.run_command("dispatch", "--loop=1", "active_power_kw=100", "reactive_power_kvar=-90", "mode=1")
        deployment.wait_for_alarm(1, "command deferred: the command is beyond the limit")
        faulty[1].wait_for_state("100 kW, -70 kvar")
        assert min(faulty[1].reactive_powers_var) == -70_000
        faulty[0].wait_for_command()
    for name, equipment in zip([*FAULTS, "healthy"], all_equipment, strict=True):
        assert 0 <= min(equipment.powers_w) <= max(equipment.powers_w) <= POWER_MAX_W, name


def list_numeric_points(model: Any) -> list[Any]:
    points = list(model.points.values())[2:]
    return [point for point in points if point.pdef["type"] not in ["string", "pad"]]


def test_the_table_of_points_matches_pysunspec2() -> None:
    expected_rows = [
        [str(model_id), point.pdef["name"], str(point.offset)]
        + [point.pdef.get(key, "") for key in ["type", "sf", "units"]]
        for model_id in sorted(MODEL_IDS + PARTIAL_MODEL_IDS)
        for point in list_numeric_points(create_model(model_id))
    ]
    with (ROOT_DIRECTORY / "crates/sunspec/src/points.csv").open() as file:
        rows = list(csv.reader(file))[1:]
    assert rows == [row for row in expected_rows if int(row[0]) in MODEL_IDS or row in rows]


def test_every_point_is_decoded_as_pysunspec2_encodes_it(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, period_ms=50, loop_count=1)

    def read_points() -> dict[str, float]:
        output = deployment.run_command("check-sunspec", "--points", expected_status=None)
        return {name: float(value) for name, value in re.findall(r"(?m)^  (\d+\.\w+) +(\S+)", output)}

    with serve_equipment(model_ids=[1, *MODEL_IDS]) as equipment:
        equipment.advance_time = lambda: None  # type: ignore[method-assign]
        points = {
            f"{model_id}.{point.pdef['name']}": point
            for model_id in MODEL_IDS
            for point in list_numeric_points(equipment.models[model_id])
        }
        for index, point in enumerate(points.values()):
            magnitude = (index + 1) * 101 << 16 * (point.len - 1)
            sign = -1 if point.pdef["type"].startswith("int") and index % 2 else 1
            point.value = index % 7 - 3 if point.pdef["type"] == "sunssf" else sign * magnitude
        assert read_points() == pytest.approx({name: equipment.get_value(name) for name in points}, rel=1e-6)

        for point in points.values():
            point.value = 0 if point.pdef["type"] == "sunssf" else None
        assert all(name.endswith("_SF") for name in read_points())


def test_check_sunspec_writes_nothing_and_reports_equipment_that_is_too_slow(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, period_ms=1000, loop_count=1, settings="timeout_ms = 1500")
    assert "cannot connect" in deployment.run_command("check-sunspec", expected_status=1)
    with serve_equipment() as equipment:
        assert re.search(r"frequency +60 Hz", deployment.run_command("check-sunspec"))
        text = deployment.path.read_text().replace("period_us = 1000000", "period_us = 2000")
        text = re.sub("reading_age_max_ms = .*", "", text)
        deployment.path.write_text(text.replace("delay_bound_us = 100000", "delay_bound_us = 200"))
        equipment.delay_s = 0.03
        assert "age limits allow 50 ms" in deployment.run_command("check-sunspec", expected_status=1)
    assert not equipment.powers_w


def test_check_sunspec_names_the_line_for_a_low_rating_and_for_a_grid_function(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, period_ms=1000, loop_count=1)
    with serve_equipment(model_ids=[1, 701, 702, 704, 705, 802]) as equipment:
        for name, value in {"702.W_SF": 2, "702.WMaxRtg": 2_000_000, "705.Ena": 1}.items():
            equipment.set_value(name, value)
        output = deployment.run_command("check-sunspec", expected_status=1)
        assert "write limit = 2000" in output
        assert "add 705 to the table's list grid_models" in output
        deployment.replace_text("limit = 2500", "limit = 2000")
        deployment.replace_text("addresses = ", "grid_models = [705]\naddresses = ")
        deployment.run_command("check-sunspec")


def test_a_wrong_unit_keeps_a_node_from_starting(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, period_ms=50, loop_count=1)
    deployment.path.write_text(deployment.path.read_text().replace('"704.WSet"', '"704.WSetPct"'))
    output = deployment.run_command("actuator", "actuator0", expected_status=2)
    assert 'setpoint active_power: the unit is "kW", but that of 704.WSetPct is "Pct"' in output
