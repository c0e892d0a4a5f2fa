"""The gateway on running nodes, against field_equipment.py. The cases run at the same time, each on its own loop."""

import asyncio
import itertools
import json
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

import pytest

from deployment import FIRST_PORT, HOST, STALL_MONITOR, Deployment, call_between_requests, run_coroutine, wait_until
from field_equipment import (
    BRIDGE_TIMEOUT,
    BUSY,
    CONNECT,
    DISCONNECT,
    DISCONNECTED,
    ILLEGAL_VALUE,
    FieldEquipment,
)

PERIOD_MS, POWER_KW, LIMIT_KW = 200, 500, 600
# The controller corrects its setpoint by up to 10 kW.
TOLERANCE_KW = 11
# The dispatch ramp adds 50 kW per period, and the equipment may not see every period.
RAMP_STEP_MAX_KW = 200
REAL_CONTACTOR = '{ point = "802.State", is_one_of = [3, 4, 5], then = 2 }'
# The mapping of version 0.2.0, with which the controller does not see a disconnection.
ASSUMED_CONTACTOR = '{ point = "802.State", is_one_of = [99], then = 0, otherwise = 2 }'


@contextmanager
def serve_equipment(equipment: FieldEquipment, index: int = 0) -> Iterator[FieldEquipment]:
    server = run_coroutine(asyncio.start_server(equipment.serve_client, HOST, FIRST_PORT + index))
    try:
        yield equipment
    finally:
        call_between_requests(server.close)
        call_between_requests(equipment.close_connections)


class Loop(NamedTuple):
    deployment: Deployment
    loop_id: int
    equipment: FieldEquipment

    def dispatch_power(self, power_kw: int = POWER_KW, mode: int = 1) -> None:
        values = [f"active_power_kw={power_kw}", "reactive_power_kvar=0", f"mode={mode}"]
        self.deployment.run_command("dispatch", f"--loop={self.loop_id}", *values)

    def set_integer(self, name: str, integer: int) -> None:
        call_between_requests(self.equipment.set_integer, name, integer)

    def wait_for_integer(self, name: str, integer: int) -> None:
        wait_until(lambda: self.equipment.get_integer(name) == integer, self.describe_state)

    def wait_for_alarm(self, pattern: str) -> None:
        self.deployment.wait_for_alarm(self.loop_id, pattern)

    def describe_state(self) -> object:
        return self.equipment.powers_kw[-1], self.deployment.list_alarms(self.loop_id)

    def wait_for_power(self, power_kw: int = POWER_KW) -> None:
        wait_until(lambda: abs(self.equipment.powers_kw[-1] - power_kw) <= TOLERANCE_KW, self.describe_state)

    @contextmanager
    def expect_power(self, power_kw: int = POWER_KW) -> Iterator[None]:
        """The power may fall only just after a measured host stall, and must then return. It never rises."""
        self.wait_for_power(power_kw)
        first_index = len(self.equipment.powers_kw)
        yield
        powers_kw = self.equipment.powers_kw[first_index:]
        assert -TOLERANCE_KW <= min(powers_kw) <= max(powers_kw) <= power_kw + TOLERANCE_KW
        for index, (before_kw, after_kw) in enumerate(itertools.pairwise([power_kw, *powers_kw]), first_index):
            if after_kw < power_kw - TOLERANCE_KW <= before_kw:
                assert self.equipment.measure_recent_stall_s(index), f"the power fell to {after_kw} kW"
                self.wait_for_power(power_kw)

    @contextmanager
    def expect_ramp(self) -> Iterator[None]:
        first_index = len(self.equipment.powers_kw)
        yield
        wait_until(lambda: 0 in self.equipment.powers_kw[first_index:], self.describe_state)
        self.wait_for_power()
        # A return to the power from before the 0 is a step, also after a host stall.
        for index in [first_index, self.equipment.powers_kw.index(0, first_index)]:
            assert self.equipment.compute_step_max_kw(index) <= RAMP_STEP_MAX_KW

    def count_connect_writes(self) -> int:
        return self.equipment.writes.count(("802.SetOp", CONNECT))


# Each case starts at POWER_KW. The value has the equipment's attributes from before commissioning.
Cases = dict[Callable[[Loop], None], dict[str, object]]


def only_arm_undoes_a_local_disconnection(loop: Loop) -> None:
    loop.set_integer("802.State", DISCONNECTED)
    loop.wait_for_alarm(f"802.State is 1: run `quorumloop arm --loop site0/{loop.loop_id}`")
    with loop.expect_power(0):
        call_between_requests(loop.equipment.close_connections)
        loop.dispatch_power()
        time.sleep(3)
    assert loop.count_connect_writes() == 0
    with loop.expect_ramp():
        loop.deployment.run_command("arm", f"--loop=site0/{loop.loop_id}")
    assert loop.count_connect_writes() == 1
    entries = json.loads(loop.deployment.run_command("audit", "--json"))["entries"]
    armings = [
        entry for entry in entries if entry["action"] == "on actuator0: arm" and entry["loops"] == [loop.loop_id]
    ]
    assert (armings[-1]["key"], armings[-1]["result"]) == ("operator", "applied")


def a_tripped_battery_that_restarts_is_disconnected_again(loop: Loop) -> None:
    loop.set_integer("802.Evt1", 1 << 1)
    loop.wait_for_integer("802.State", DISCONNECTED)
    assert "tripped" in loop.deployment.run_command("arm", f"--loop={loop.loop_id}", expected_status=1)
    with loop.expect_power(0):
        call_between_requests(loop.equipment.restart_firmware)
        loop.wait_for_integer("802.State", DISCONNECTED)


def equipment_in_local_control_gets_no_writes_and_ramps_afterwards(loop: Loop) -> None:
    with loop.expect_ramp():
        loop.set_integer("715.LocRemCtl", 1)
        loop.wait_for_alarm("in local control")
        assert "local control" in loop.deployment.run_command("arm", f"--loop={loop.loop_id}", expected_status=1)
        write_count = len(loop.equipment.writes)
        loop.wait_for_power(0)
        assert len(loop.equipment.writes) == write_count
        loop.set_integer("715.LocRemCtl", 0)


def a_setpoint_beyond_the_limit_is_clamped(loop: Loop) -> None:
    # The controller's correction of this error takes the setpoint just above the limit.
    loop.equipment.meter_gain = 0.98
    loop.dispatch_power(LIMIT_KW)
    with loop.expect_power(LIMIT_KW):
        time.sleep(1)
        loop.dispatch_power(LIMIT_KW + 200)
        loop.wait_for_alarm("command deferred: the command is beyond the limit")
    assert max(loop.equipment.powers_kw) == LIMIT_KW


def equipment_that_clamps_a_write_keeps_its_power(loop: Loop) -> None:
    loop.equipment.limit_setpoint = lambda integer: min(integer, 30_000)
    with loop.expect_power(300):
        loop.wait_for_alarm(r"does not follow: 704.WSet is 300 for a setpoint of 3\d\d")


def equipment_that_refuses_an_increase_keeps_its_power(loop: Loop) -> None:
    loop.equipment.find_exception = lambda _name, integer: ILLEGAL_VALUE if integer > 50_900 else None
    with loop.expect_power():
        loop.dispatch_power(LIMIT_KW)
        loop.wait_for_alarm(r"does not follow: 704.WSet is 50\d for a setpoint of 5\d\d")


def equipment_that_ignores_writes_raises_an_alarm(loop: Loop) -> None:
    loop.equipment.limit_setpoint = lambda _integer: 0
    loop.wait_for_alarm("does not follow: 704.WSet is 0")


def equipment_that_stores_more_than_the_setpoint_gets_the_safe_value(loop: Loop) -> None:
    loop.equipment.limit_setpoint = lambda integer: 2 * integer
    loop.wait_for_alarm(r"704.WSet reads .*, beyond the setpoint")
    loop.wait_for_power(0)


def fail_every_second_request(equipment: FieldEquipment, exception: int) -> None:
    """Counts per connection. With one count, two connections in lockstep would leave every failure to one of them."""
    results = defaultdict[object, Iterator[int | None]](lambda: itertools.cycle([exception, None]))
    equipment.find_exception = lambda _name, _integer: next(results[asyncio.current_task()])


def transient_errors_leave_the_power_unchanged(loop: Loop) -> None:
    equipment = loop.equipment
    with loop.expect_power():
        for exception in [BUSY, BRIDGE_TIMEOUT]:
            # Every second request fails, and then every write.
            fail_every_second_request(equipment, exception)
            time.sleep(1)
            equipment.find_exception = lambda name, _integer, code=exception: code if name else None  # type: ignore[misc]
            time.sleep(0.4)
        equipment.find_exception = lambda _name, _integer: None
        time.sleep(0.5)
        call_between_requests(equipment.close_connections)
        time.sleep(2)


def zeros_in_the_controls_are_not_taken_for_a_scale_factor(loop: Loop) -> None:
    model = loop.equipment.layout.models[704]
    with loop.expect_power():
        loop.equipment.zeroed_ranges = [slice(model.start + 4, model.stop)]
        time.sleep(0.4)
        loop.equipment.zeroed_ranges = []
        time.sleep(2)


def power_under_standby_raises_an_alarm(loop: Loop) -> None:
    loop.dispatch_power(0, mode=0)
    loop.equipment.compute_power_kw = lambda _setpoint_kw: 1500
    loop.wait_for_alarm("does not follow: 701.W is 1500 for a setpoint of 0")


def no_power_under_a_dispatch_raises_an_alarm(loop: Loop) -> None:
    loop.equipment.compute_power_kw = lambda _setpoint_kw: 0
    loop.wait_for_alarm(r"does not follow: 701.W is 0 for a setpoint of 5\d\d")


def expect_steady_operation(loop: Loop) -> None:
    started_at = time.monotonic()
    time.sleep(2)
    with loop.expect_power():
        time.sleep(5)
    if alarms := loop.deployment.list_alarms(loop.loop_id):
        assert STALL_MONITOR.measure_stall_s(started_at, time.monotonic()) >= PERIOD_MS / 1000, alarms
        wait_until(lambda: not loop.deployment.list_alarms(loop.loop_id), loop.describe_state)


def writes_may_take_effect_after_a_second(loop: Loop) -> None:
    expect_steady_operation(loop)


def writes_may_be_rounded(loop: Loop) -> None:
    expect_steady_operation(loop)


def equipment_may_need_a_quiet_time_after_connecting(loop: Loop) -> None:
    expect_steady_operation(loop)


CASES: Cases = {
    transient_errors_leave_the_power_unchanged: {},
    only_arm_undoes_a_local_disconnection: {"precharge_s": 1},
    a_tripped_battery_that_restarts_is_disconnected_again: {},
    equipment_in_local_control_gets_no_writes_and_ramps_afterwards: {},
    a_setpoint_beyond_the_limit_is_clamped: {},
    equipment_that_clamps_a_write_keeps_its_power: {},
    equipment_that_refuses_an_increase_keeps_its_power: {},
    equipment_that_ignores_writes_raises_an_alarm: {},
    equipment_that_stores_more_than_the_setpoint_gets_the_safe_value: {},
    zeros_in_the_controls_are_not_taken_for_a_scale_factor: {},
    power_under_standby_raises_an_alarm: {},
    no_power_under_a_dispatch_raises_an_alarm: {},
    writes_may_take_effect_after_a_second: {"write_delay_s": 1},
    writes_may_be_rounded: {"limit_setpoint": lambda integer: integer // 700 * 700},
    equipment_may_need_a_quiet_time_after_connecting: {"quiet_time_s": 0.8},
}


def create_deployment(directory: Path, loop_count: int) -> Deployment:
    deployment = Deployment(directory, PERIOD_MS, loop_count, settings="interval_ms = 100", controller="droop")
    deployment.path.write_text(deployment.path.read_text() + "[ride_through]\n")
    return deployment


def set_phase_voltages(equipment: FieldEquipment, integer: int) -> None:
    for name in ["LNV", "VL1", "VL2", "VL3"]:
        equipment.set_integer(f"701.{name}", integer)


class Run(NamedTuple):
    loops: list[Loop]
    results: list[Future[None]]


@contextmanager
def run_cases(deployment: Deployment, cases: Cases) -> Iterator[Run]:
    def run_case(case: Callable[[Loop], None], loop: Loop) -> None:
        loop.wait_for_power()
        case(loop)

    deployment.replace_text("limit = 2500", f"limit = {LIMIT_KW}")
    loops = [Loop(deployment, loop_id, FieldEquipment()) for loop_id in range(len(cases))]
    with ExitStack() as stack:
        for loop, attributes in zip(loops, cases.values(), strict=True):
            vars(loop.equipment).update(attributes)
            stack.enter_context(serve_equipment(loop.equipment, loop.loop_id))
        deployment.commission_equipment()
        for loop in loops:
            # Commissioning writes to each switch the position that it has, once. The cases count only later writes.
            assert [write for write in loop.equipment.writes if write[0] == "802.SetOp"] == [("802.SetOp", CONNECT)]
            loop.equipment.writes.remove(("802.SetOp", CONNECT))
        stack.enter_context(deployment.run_nodes())
        deployment.run_command("dispatch", "--all", f"active_power_kw={POWER_KW}", "reactive_power_kvar=0", "mode=1")
        with ThreadPoolExecutor(len(cases)) as executor:
            results = [executor.submit(run_case, case, loop) for case, loop in zip(cases, loops, strict=True)]
        yield Run(loops, results)


@pytest.fixture(scope="class")
def run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Run]:
    deployment = create_deployment(tmp_path_factory.mktemp("deployment"), len(CASES))
    deployment.replace_text(REAL_CONTACTOR, ASSUMED_CONTACTOR)
    with run_cases(deployment, CASES) as started_run:
        yield started_run


class TestRunningNodes:
    @pytest.mark.parametrize("index", range(len(CASES)), ids=[case.__name__ for case in CASES])
    def test_case(self, run: Run, index: int) -> None:
        run.results[index].result()

    def test_a_restarted_actuator_node_ramps_and_does_not_undo_a_local_disconnection(self, run: Run) -> None:
        running, disconnected = run.loops[:2]
        connect_count = disconnected.count_connect_writes()
        with running.expect_ramp():
            running.deployment.processes["actuator0"].terminate()
            running.deployment.processes["actuator0"].wait()
            disconnected.set_integer("802.SetOp", DISCONNECT)
            running.deployment.start_node("actuator0")
        disconnected.wait_for_alarm("not armed: 802.SetOp is 2")
        assert disconnected.count_connect_writes() == connect_count
