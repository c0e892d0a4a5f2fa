"""Local actions and failures of single models, on running nodes. Cases run at the same time, each on its own loop."""

import asyncio
import functools
import json
import math
import random
import re
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from deployment import FIRST_PORT, HOST, TIMEOUT_S, Deployment, call_between_requests, wait_until
from field_equipment import (
    BRIDGE_TIMEOUT,
    CONNECT,
    DISCONNECT,
    DISCONNECTED,
    ILLEGAL_ADDRESS,
    ILLEGAL_VALUE,
    INITIALIZING,
    SETPOINT_COUNTS_PER_KW,
    FieldEquipment,
)
from test_field_equipment import (
    LIMIT_KW,
    PERIOD_MS,
    POWER_KW,
    RAMP_STEP_MAX_KW,
    Loop,
    create_deployment,
    serve_equipment,
    set_phase_voltages,
)

Case = Callable[[Loop], None]
CEASE = 2
EMERGENCY_STOP, OVER_TEMPERATURE = 1 << 6, 1 << 1
SHIPPED_SWITCH = '"802.SetOp", values = { 1 = 1, 3 = 2 }'
LOCKOUT_ALARM = "802.SetOp waits for a new `dispatch`"


def zero_model(equipment: FieldEquipment, model_id: int) -> None:
    model = equipment.layout.models[model_id]
    equipment.zeroed_ranges = [slice(model.start + 4, model.stop)]


@contextmanager
def expect_no_writes(loop: Loop) -> Iterator[None]:
    """Covers the block and the next 3 s."""
    write_count = len(loop.equipment.writes)
    yield
    time.sleep(3)
    assert loop.equipment.writes[write_count:] == []


def select_local_control(loop: Loop) -> None:
    loop.set_integer("802.LocRemCtl", 1)
    loop.wait_for_alarm("in local control")
    loop.wait_for_power(0)


def a_disconnection_that_model_802_shows_late_locks_out(loop: Loop) -> None:
    call_between_requests(loop.equipment.disconnect_at_panel, 2)
    loop.wait_for_integer("802.State", DISCONNECTED)
    time.sleep(3)
    loop.wait_for_alarm(LOCKOUT_ALARM)


def leaving_the_grid_during_a_trip_locks_out(loop: Loop) -> None:
    loop.set_integer("802.Evt1", OVER_TEMPERATURE)
    loop.wait_for_integer("802.State", DISCONNECTED)
    time.sleep(8)
    loop.set_integer("701.ConnSt", 0)
    loop.wait_for_alarm(LOCKOUT_ALARM)


def a_stopped_heartbeat_does_not_hide_the_emergency_stop(loop: Loop) -> None:
    loop.equipment.read_overrides = {"802.Hb": 1}
    loop.wait_for_alarm("802.Hb has not changed")
    loop.set_integer("701.Alrm", EMERGENCY_STOP)
    loop.wait_for_alarm("tripped: .*emergency stop")


def a_failed_inverter_does_not_hide_a_battery_alarm(loop: Loop) -> None:
    loop.equipment.model_exceptions = {701: BRIDGE_TIMEOUT}
    loop.wait_for_power(0)
    loop.set_integer("802.Evt1", OVER_TEMPERATURE)
    loop.wait_for_integer("802.SetOp", DISCONNECT)


def expect_voltage_trip(loop: Loop, battery_delay_s: float, connection_count_max: int) -> None:
    loop.equipment.connection_count_max, loop.equipment.model_delays_s = connection_count_max, {802: battery_delay_s}
    loop.wait_for_alarm("stale_input")
    call_between_requests(set_phase_voltages, loop.equipment, 5179)
    loop.wait_for_alarm("tripped: voltage above 1.2")


def a_silent_battery_does_not_hide_an_overvoltage(loop: Loop) -> None:
    expect_voltage_trip(loop, math.inf, 3)


def a_silent_battery_does_not_hide_an_overvoltage_without_a_spare_connection(loop: Loop) -> None:
    expect_voltage_trip(loop, math.inf, 2)


def a_slow_battery_does_not_hide_an_overvoltage(loop: Loop) -> None:
    expect_voltage_trip(loop, 0.45, 3)


def a_slow_battery_still_trips_on_its_own_alarm(loop: Loop) -> None:
    loop.equipment.connection_count_max, loop.equipment.model_delays_s = 3, {802: 0.45}
    loop.wait_for_alarm("stale_input")
    loop.set_integer("802.Evt1", OVER_TEMPERATURE)
    loop.wait_for_integer("802.SetOp", DISCONNECT)


def silent_controls_do_not_hold_back_a_trip(loop: Loop) -> None:
    loop.equipment.model_delays_s = {704: math.inf}
    loop.set_integer("802.Evt1", OVER_TEMPERATURE)
    loop.wait_for_integer("802.SetOp", DISCONNECT)


def a_silent_battery_does_not_hold_back_the_safe_value(loop: Loop) -> None:
    loop.equipment.model_delays_s, write_count = {802: math.inf}, len(loop.equipment.writes)
    wait_until(lambda: ("704.WSet", 0) in loop.equipment.writes[write_count:], loop.describe_state)


def local_control_outlasts_an_unreadable_battery(loop: Loop) -> None:
    select_local_control(loop)
    with expect_no_writes(loop):
        loop.equipment.read_overrides = {"802.LocRemCtl": -1}
    with expect_no_writes(loop):
        loop.equipment.battery_count = 0


def the_deviation_alarm_outlasts_a_missing_model(loop: Loop) -> None:
    loop.equipment.model_exceptions = {701: ILLEGAL_ADDRESS}
    loop.wait_for_alarm("cannot read model 701")
    loop.wait_for_power(0)
    loop.equipment.model_exceptions, loop.equipment.compute_power_kw = {}, lambda _setpoint_kw: 1500
    loop.wait_for_alarm("does not follow: 701.W is 1500")


def a_second_battery_that_appears_late_stops_the_power(loop: Loop) -> None:
    loop.equipment.battery_count = 2
    loop.wait_for_alarm("model 802: the equipment lists it 2 times")
    loop.wait_for_power(0)


def zeros_do_not_scale_a_safe_value(loop: Loop) -> None:
    zero_model(loop.equipment, 704)
    loop.wait_for_power(0)
    time.sleep(3)
    # The safe value of 100% is 10,000 counts.
    assert ("704.WMaxLimPct", 100) not in loop.equipment.writes
    assert ("704.WMaxLimPctRvrt", 100) not in loop.equipment.writes
    loop.equipment.zeroed_ranges = []
    loop.wait_for_power()


def expect_ramp_after_saturation(loop: Loop) -> None:
    loop.dispatch_power()
    time.sleep(6)
    first_index = len(loop.equipment.powers_kw) - 1
    loop.equipment.find_exception, loop.equipment.limit_setpoint = lambda _name, _integer: None, lambda integer: integer
    loop.wait_for_power()
    assert loop.equipment.compute_step_max_kw(first_index) <= RAMP_STEP_MAX_KW


def refuse_setpoints(loop: Loop, integer_max: int) -> None:
    loop.equipment.find_exception = lambda name, integer: (
        ILLEGAL_VALUE if name == "704.WSet" and integer > integer_max else None
    )


def stop_power(loop: Loop) -> None:
    loop.dispatch_power(0, mode=0)
    loop.wait_for_integer("704.WSet", 0)


def equipment_that_refused_all_power_ramps_afterwards(loop: Loop) -> None:
    stop_power(loop)
    refuse_setpoints(loop, 0)
    expect_ramp_after_saturation(loop)


def equipment_that_refused_an_increase_ramps_afterwards(loop: Loop) -> None:
    stop_power(loop)
    refuse_setpoints(loop, 15_000)
    expect_ramp_after_saturation(loop)


def equipment_that_clamped_the_setpoint_ramps_afterwards(loop: Loop) -> None:
    loop.equipment.limit_setpoint = lambda integer: min(integer, 15_000)
    expect_ramp_after_saturation(loop)


def expect_ramp_after_clamp_and_dip(loop: Loop, lifting_power_kw: int) -> None:
    """Removes a clamp of 150 kW once the power is `lifting_power_kw`, during or after a dip to 0."""
    equipment, lifting_indexes = loop.equipment, list[int]()

    def end_dip_and_clamp(_model_id: int, _name: str) -> None:
        if equipment.powers_kw[-1] == 0:
            equipment.read_overrides = {}
        if not equipment.read_overrides and equipment.powers_kw[-1] == lifting_power_kw:
            equipment.limit_setpoint = lambda integer: integer
            lifting_indexes.append(len(equipment.powers_kw) - 1)

    equipment.limit_setpoint = lambda integer: min(integer, 15_000)
    loop.wait_for_alarm("does not follow: 704.WSet is 150")
    overrides = {"read_overrides": {"701.Hz": -1}, "observe_request": end_dip_and_clamp}
    call_between_requests(vars(equipment).update, overrides)
    loop.wait_for_power()
    assert equipment.compute_step_max_kw(lifting_indexes[0]) <= RAMP_STEP_MAX_KW


def a_clamp_that_ends_during_a_dip_causes_no_step(loop: Loop) -> None:
    expect_ramp_after_clamp_and_dip(loop, 0)


def a_clamp_that_ends_after_a_dip_causes_no_step(loop: Loop) -> None:
    expect_ramp_after_clamp_and_dip(loop, 150)


def a_lowered_clamp_ends_without_a_step(loop: Loop) -> None:
    for limit_kw in [400, 100]:
        loop.equipment.limit_setpoint = functools.partial(min, limit_kw * SETPOINT_COUNTS_PER_KW)
        loop.wait_for_alarm(f"does not follow: 704.WSet is {limit_kw}")
    first_index = len(loop.equipment.powers_kw) - 1
    loop.equipment.limit_setpoint = functools.partial(min, 400 * SETPOINT_COUNTS_PER_KW)
    loop.wait_for_power(400)
    assert loop.equipment.compute_step_max_kw(first_index) <= RAMP_STEP_MAX_KW


def a_short_clamp_ends_without_a_step(loop: Loop) -> None:
    equipment, clamped_at = loop.equipment, list[float]()

    def clamp_briefly(integer: int) -> int:
        if integer > 5000:
            clamped_at.append(time.monotonic())
        return min(integer, 5000) if clamped_at and time.monotonic() - clamped_at[0] < 1.5 else integer

    def vary_setpoint() -> bool:
        """The gateway needs 8 changes to learn that the read-back has no lag."""
        equipment.meter_gain = 1 - len(equipment.writes) % 97 / 1000
        return len(set(equipment.powers_kw)) > 12

    wait_until(vary_setpoint, loop.describe_state)
    stop_power(loop)
    first_index, equipment.limit_setpoint = len(equipment.powers_kw) - 1, clamp_briefly
    loop.dispatch_power()
    wait_until(lambda: clamped_at, loop.describe_state)
    loop.wait_for_power()
    assert equipment.compute_step_max_kw(first_index) <= RAMP_STEP_MAX_KW


def the_droop_starts_from_a_clamp_of_the_equipment(loop: Loop) -> None:
    loop.equipment.limit_setpoint = lambda integer: min(integer, 15_000)
    loop.wait_for_alarm("does not follow: 704.WSet is 150")
    # The droop is 220 kW, which would leave the command of 500 kW above the clamp.
    loop.set_integer("701.Hz", 60_300)
    wait_until(lambda: loop.equipment.powers_kw[-1] < 0, loop.describe_state)


def only_a_command_enables_a_function_that_was_disabled_locally(loop: Loop) -> None:
    def disable_before_read(model_id: int, name: str) -> None:
        if (model_id, name) == (704, ""):
            loop.equipment.set_integer("704.WSetEna", 0)
            loop.equipment.observe_request = lambda _model_id, _name: None

    loop.equipment.observe_request = disable_before_read
    with loop.expect_power(0):
        loop.wait_for_alarm("704.WSetEna waits for a new `dispatch`")
        time.sleep(4)
    with loop.expect_ramp():
        loop.dispatch_power()


def a_write_with_an_outdated_scale_factor_lasts_two_cycles(loop: Loop) -> None:
    wrong_read_count = 0

    def count_wrong_reads(model_id: int, name: str) -> None:
        nonlocal wrong_read_count
        is_wrong = loop.equipment.get_integer("704.WSet_SF") == 2 and loop.equipment.get_integer("704.WSet") > 40_000
        wrong_read_count += is_wrong and (model_id, name) == (704, "")

    def change_before_write(name: str, integer: int) -> None:
        # The 0 of a missed period is right with any scale factor.
        if name == "704.WSet" and integer > 40_000:
            loop.equipment.set_integer("704.WSet_SF", 2)
            loop.equipment.set_integer("704.WSet", integer)

    loop.equipment.observe_request, loop.equipment.find_exception = count_wrong_reads, change_before_write
    loop.wait_for_integer("704.WSet_SF", 2)
    loop.wait_for_integer("704.WSet", 0)
    assert 1 <= wrong_read_count <= 2


def a_heartbeat_that_is_no_longer_implemented_has_stopped(loop: Loop) -> None:
    loop.equipment.read_overrides = {"802.Hb": -1}
    loop.wait_for_alarm("802.Hb has not changed")
    loop.wait_for_power(0)


def a_discarded_response_does_not_revive_the_heartbeat(loop: Loop) -> None:
    loop.equipment.read_overrides = {"802.Hb": 1}
    loop.wait_for_alarm("802.Hb has not changed")
    with loop.expect_power(0):
        loop.equipment.read_overrides = {"802.Hb": 2, "802.SoC": 6000}
        time.sleep(0.25)
        loop.equipment.read_overrides = {"802.Hb": 1}
        time.sleep(3)


def the_writer_discards_an_implausible_response(loop: Loop) -> None:
    corrupted_tasks = set[object]()

    def corrupt_first_response(model_id: int, _name: str) -> None:
        loop.equipment.read_overrides = {}
        if model_id == 802 and asyncio.current_task() not in corrupted_tasks:
            corrupted_tasks.add(asyncio.current_task())
            loop.equipment.read_overrides = {"802.V": 65534, "802.State": DISCONNECTED}

    with loop.expect_power():
        loop.equipment.observe_request = corrupt_first_response
        wait_until(lambda: len(corrupted_tasks) >= 2, loop.describe_state)
        time.sleep(1)


def local_control_of_the_battery_stops_the_writes_to_the_inverter(loop: Loop) -> None:
    select_local_control(loop)
    with expect_no_writes(loop):
        loop.dispatch_power()


def a_command_that_was_pending_at_a_disconnection_does_not_release_it(loop: Loop) -> None:
    values = [f"active_power_kw={POWER_KW}", "reactive_power_kvar=0", "mode=1"]
    threading.Timer(5, loop.set_integer, ["802.SetOp", DISCONNECT]).start()
    loop.deployment.run_command("dispatch", f"--loop={loop.loop_id}", "--delay-ms=9000", *values)
    time.sleep(5)
    assert loop.count_connect_writes() == 0
    loop.wait_for_alarm(LOCKOUT_ALARM)


def the_contactor_closes_only_at_the_safe_value(loop: Loop) -> None:
    with loop.expect_ramp():
        loop.set_integer("802.SetOp", DISCONNECT)
        loop.wait_for_alarm(LOCKOUT_ALARM)
        time.sleep(1)
        loop.dispatch_power()
    writes = loop.equipment.writes
    assert dict(writes[: writes.index(("802.SetOp", CONNECT))])["704.WSet"] == 0


def a_disconnection_during_the_precharge_does_not_lock_out(loop: Loop) -> None:
    loop.equipment.precharge_s = TIMEOUT_S
    for _ in range(2):
        call_between_requests(set_phase_voltages, loop.equipment, 4500)
        loop.wait_for_integer("802.State", DISCONNECTED)
        call_between_requests(set_phase_voltages, loop.equipment, 3984)
        loop.wait_for_integer("802.State", INITIALIZING)


def a_disconnection_that_takes_effect_after_its_request_is_undone(loop: Loop) -> None:
    def delay_switch(_model_id: int, name: str) -> None:
        loop.equipment.write_delay_s = 2 if name == "802.SetOp" else 0

    loop.equipment.observe_request = delay_switch
    call_between_requests(set_phase_voltages, loop.equipment, 4500)
    wait_until(lambda: ("802.SetOp", DISCONNECT) in loop.equipment.writes, loop.describe_state)
    call_between_requests(set_phase_voltages, loop.equipment, 3984)
    loop.wait_for_integer("802.State", DISCONNECTED)
    loop.wait_for_integer("802.SetOp", CONNECT)


@contextmanager
def inject_fault(loop: Loop, generator: random.Random, model_id: int) -> Iterator[None]:
    equipment = loop.equipment
    match generator.choice(["delay", "exception", "zeros", "list" if model_id == 802 else "refusal"]):
        case "delay":
            equipment.model_delays_s = {model_id: generator.choice([0.15, 0.45, math.inf])}
        case "exception":
            equipment.model_exceptions = {model_id: generator.choice([ILLEGAL_ADDRESS, BRIDGE_TIMEOUT])}
        case "zeros":
            zero_model(equipment, model_id)
        case "list":
            equipment.battery_count = generator.choice([0, 2])
        case _:
            refuse_setpoints(loop, 0)
    time.sleep(generator.uniform(0, 1.5))
    yield
    time.sleep(generator.uniform(0, 1.5))
    equipment.model_delays_s, equipment.model_exceptions, equipment.zeroed_ranges = {}, {}, []
    equipment.battery_count, equipment.find_exception = 1, lambda _name, _integer: None


def run_campaign(loop: Loop, seed: int) -> None:
    """Combines a disconnection at the panel, local control and a disconnecting command each with a random fault."""
    generator, equipment, closing_setpoints = random.Random(seed), loop.equipment, list[int]()

    def record_closing_setpoint(_model_id: int, _name: str) -> None:
        if equipment.writes[-1] == ("802.SetOp", CONNECT):
            closing_setpoints.append(equipment.get_integer("704.WSet"))

    def dispatch_until_running() -> bool:
        loop.dispatch_power()
        time.sleep(1)
        return equipment.powers_kw[-1] > 0

    equipment.observe_request = record_closing_setpoint
    for action in generator.sample(["panel", "local", "command"], 3):
        equipment.precharge_s, connect_count = generator.uniform(0, 1.5), loop.count_connect_writes()
        if action == "local":
            select_local_control(loop)
            with expect_no_writes(loop), inject_fault(loop, generator, generator.choice([701, 704, 802, 802])):
                loop.dispatch_power()
            loop.set_integer("802.LocRemCtl", 0)
        elif action == "panel":
            with inject_fault(loop, generator, generator.choice([701, 704, 802])):
                call_between_requests(equipment.disconnect_at_panel, generator.uniform(-1, 1))
                # The controller opens the switch too, and then requests the reconnection.
                call_between_requests(set_phase_voltages, equipment, 4500)
                time.sleep(1)
            call_between_requests(set_phase_voltages, equipment, 3984)
            loop.wait_for_alarm(LOCKOUT_ALARM)
            time.sleep(4)
        else:
            with inject_fault(loop, generator, generator.choice([701, 704])):
                loop.dispatch_power(0, mode=CEASE)
            loop.wait_for_integer("802.State", DISCONNECTED)
        assert loop.count_connect_writes() == connect_count, action
        with loop.expect_ramp():
            wait_until(dispatch_until_running, loop.describe_state)
    with inject_fault(loop, generator, generator.choice([701, 704])):
        loop.dispatch_power(0, mode=3)
        loop.wait_for_integer("802.State", DISCONNECTED)
    assert set(closing_setpoints) == {0}
    assert all(abs(integer) <= LIMIT_KW * SETPOINT_COUNTS_PER_KW for _, integer in equipment.writes)


SINGLE_ADDRESS_CASES: dict[str, Case] = {
    case.__name__: case
    for case in [
        a_disconnection_that_model_802_shows_late_locks_out,
        leaving_the_grid_during_a_trip_locks_out,
        a_stopped_heartbeat_does_not_hide_the_emergency_stop,
        a_failed_inverter_does_not_hide_a_battery_alarm,
        a_silent_battery_does_not_hide_an_overvoltage,
        a_silent_battery_does_not_hide_an_overvoltage_without_a_spare_connection,
        a_slow_battery_does_not_hide_an_overvoltage,
        a_slow_battery_still_trips_on_its_own_alarm,
        silent_controls_do_not_hold_back_a_trip,
        a_silent_battery_does_not_hold_back_the_safe_value,
        local_control_outlasts_an_unreadable_battery,
        the_deviation_alarm_outlasts_a_missing_model,
        a_second_battery_that_appears_late_stops_the_power,
        zeros_do_not_scale_a_safe_value,
        equipment_that_refused_all_power_ramps_afterwards,
        equipment_that_refused_an_increase_ramps_afterwards,
        equipment_that_clamped_the_setpoint_ramps_afterwards,
        a_clamp_that_ends_during_a_dip_causes_no_step,
        a_clamp_that_ends_after_a_dip_causes_no_step,
        a_lowered_clamp_ends_without_a_step,
        a_short_clamp_ends_without_a_step,
        the_droop_starts_from_a_clamp_of_the_equipment,
        only_a_command_enables_a_function_that_was_disabled_locally,
        a_write_with_an_outdated_scale_factor_lasts_two_cycles,
        a_heartbeat_that_is_no_longer_implemented_has_stopped,
        a_discarded_response_does_not_revive_the_heartbeat,
        the_writer_discards_an_implausible_response,
    ]
}
SEPARATE_ADDRESS_CASES: dict[str, Case] = {
    case.__name__: case
    for case in [
        local_control_of_the_battery_stops_the_writes_to_the_inverter,
        a_command_that_was_pending_at_a_disconnection_does_not_release_it,
        the_contactor_closes_only_at_the_safe_value,
        a_disconnection_during_the_precharge_does_not_lock_out,
        a_disconnection_that_takes_effect_after_its_request_is_undone,
    ]
}
SEPARATE_ADDRESS_CASES |= {f"campaign_{seed}": functools.partial(run_campaign, seed=seed) for seed in range(12)}


def run_cases(deployment: Deployment, loops: list[Loop], cases: dict[str, Case]) -> dict[str, Future[None]]:
    def run_case(case: Case, loop: Loop) -> None:
        loop.wait_for_power()
        case(loop)

    deployment.replace_text("limit = 2500", f"limit = {LIMIT_KW}")
    deployment.replace_text("interval_ms = 100", "interval_ms = 100\ntimeout_ms = 1000")
    with deployment.run_nodes(), ThreadPoolExecutor(len(cases)) as executor:
        deployment.run_command("dispatch", "--all", f"active_power_kw={POWER_KW}", "reactive_power_kvar=0", "mode=1")
        return {name: executor.submit(run_case, cases[name], loop) for name, loop in zip(cases, loops, strict=True)}


@pytest.fixture(scope="module")
def single_address_results(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Future[None]]:
    deployment = create_deployment(tmp_path_factory.mktemp("single"), len(SINGLE_ADDRESS_CASES))
    # This setpoint has a safe value other than 0.
    deployment.replace_text('"unused"', '{ point = "704.WMaxLimPct", limit = 100 }')
    loops = [Loop(deployment, loop_id, FieldEquipment()) for loop_id in range(len(SINGLE_ADDRESS_CASES))]
    with ExitStack() as stack:
        for loop in loops:
            loop.equipment.implement_power_limit()
            stack.enter_context(serve_equipment(loop.equipment, loop.loop_id))
        return run_cases(deployment, loops, SINGLE_ADDRESS_CASES)


def split_mapping(deployment: Deployment, battery_ports: range) -> None:
    """Gives the battery a table. Disconnections do not trip and cessation disconnects, so nothing takes 300 s."""
    text = re.sub(r"(?ms)^switch_status = .*?^\]", "switch_status = { constant = 3 }", deployment.path.read_text())
    text = re.sub(r"(?ms)^battery_alarms = .*?^\]", "battery_alarms = { constant = 0 }", text)
    pattern = r'(?m)^\w+ = .*"802\..*\n'
    *channels, mode = re.findall(pattern, text.replace("3 = 2 }", "2 = 2, 3 = 2 }"))
    table = f"[[site.sunspec]]\naddresses = {json.dumps([f'{HOST}:{port}' for port in battery_ports])}\n"
    table += f"interval_ms = 100\n[site.sunspec.channels]\n{''.join(channels)}[site.sunspec.setpoints]\n{mode}"
    deployment.path.write_text(re.sub(pattern, "", text).replace("[ride_through]\n", table + "[ride_through]\n"))


@pytest.fixture(scope="module")
def separate_address_results(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Future[None]]:
    loop_count = len(SEPARATE_ADDRESS_CASES)
    deployment = create_deployment(tmp_path_factory.mktemp("separate"), loop_count)
    split_mapping(deployment, range(FIRST_PORT + loop_count, FIRST_PORT + 2 * loop_count))
    loops = [Loop(deployment, loop_id, FieldEquipment()) for loop_id in range(loop_count)]
    with ExitStack() as stack:
        for loop in loops:
            loop.equipment.connection_count_max = 4
            stack.enter_context(serve_equipment(loop.equipment, loop.loop_id, (802,)))
            stack.enter_context(serve_equipment(loop.equipment, loop_count + loop.loop_id, (701, 704)))
        return run_cases(deployment, loops, SEPARATE_ADDRESS_CASES)


@pytest.mark.parametrize("name", SINGLE_ADDRESS_CASES)
def test_single_address(single_address_results: dict[str, Future[None]], name: str) -> None:
    single_address_results[name].result()


@pytest.mark.parametrize("name", SEPARATE_ADDRESS_CASES)
def test_separate_addresses(separate_address_results: dict[str, Future[None]], name: str) -> None:
    separate_address_results[name].result()


@contextmanager
def run_loop(directory: Path, settings: str, switch: str = SHIPPED_SWITCH) -> Iterator[Loop]:
    """A deployment of its own at 100 kW, for a test that signals the nodes or needs other settings."""
    deployment = Deployment(directory, PERIOD_MS, 1, settings, controller="droop")
    deployment.replace_text(SHIPPED_SWITCH, switch)
    equipment = FieldEquipment()
    equipment.set_integer("802.SetInvState", 3)
    with serve_equipment(equipment), deployment.run_nodes():
        loop = Loop(deployment, 0, equipment)
        loop.dispatch_power(100)
        loop.wait_for_power(100)
        yield loop


@pytest.fixture
def loop(tmp_path: Path) -> Iterator[Loop]:
    with run_loop(tmp_path, "interval_ms = 200\ntimeout_ms = 1500") as loop:
        yield loop


def restart_node(deployment: Deployment, name: str) -> None:
    deployment.processes[name].terminate()
    deployment.processes[name].wait(TIMEOUT_S)
    deployment.start_node(name)


def signal_before_writes(loop: Loop, signal_number: int, delay_s: float = 0) -> None:
    """Signals the actuator node when it reads model 704. From then on, each response takes `delay_s`."""
    is_sent = threading.Event()

    def send_signal(model_id: int, name: str) -> None:
        if (model_id, name) == (704, "") and not is_sent.is_set():
            loop.equipment.model_delays_s = dict.fromkeys([701, 704, 802], delay_s)
            loop.deployment.processes["actuator0"].send_signal(signal_number)
            is_sent.set()

    loop.equipment.observe_request = send_signal
    assert is_sent.wait(TIMEOUT_S)


def test_a_starting_node_writes_nothing_until_it_has_read_the_control_mode(loop: Loop) -> None:
    select_local_control(loop)
    loop.equipment.model_exceptions = {802: BRIDGE_TIMEOUT}
    with expect_no_writes(loop):
        restart_node(loop.deployment, "actuator0")
    loop.equipment.model_exceptions = {}
    loop.set_integer("802.LocRemCtl", 0)
    loop.wait_for_power(100)


def test_a_starting_node_does_not_trust_a_frozen_heartbeat(loop: Loop) -> None:
    loop.equipment.read_overrides = {"802.Hb": 1}
    loop.wait_for_alarm("802.Hb has not changed")
    with loop.expect_power(0):
        restart_node(loop.deployment, "sensor0")
        time.sleep(4)
        loop.wait_for_alarm("802.Hb has not changed")


def test_a_restarted_sensor_node_reads_the_models_behind_an_unreadable_one(loop: Loop) -> None:
    loop.equipment.model_exceptions = {701: BRIDGE_TIMEOUT}
    restart_node(loop.deployment, "sensor0")
    loop.set_integer("802.Evt1", OVER_TEMPERATURE)
    loop.wait_for_integer("802.SetOp", DISCONNECT)


def test_restarted_nodes_with_empty_disks_trip_behind_an_unreadable_model(loop: Loop) -> None:
    loop.equipment.model_exceptions = {701: BRIDGE_TIMEOUT}
    for name in ["sensor0", "actuator0"]:
        shutil.rmtree(loop.deployment.directory / "data" / name / "sunspec_models")
        restart_node(loop.deployment, name)
    loop.set_integer("802.Evt1", OVER_TEMPERATURE)
    loop.wait_for_integer("802.SetOp", DISCONNECT)


def test_slow_equipment_gets_the_safe_value_on_sigterm(loop: Loop) -> None:
    signal_before_writes(loop, signal.SIGTERM, delay_s=0.6)
    assert loop.deployment.processes["actuator0"].wait(TIMEOUT_S) == 0
    assert dict(loop.equipment.writes)["704.WSet"] == 0


def test_no_setpoint_from_before_a_pause_is_written(loop: Loop) -> None:
    signal_before_writes(loop, signal.SIGSTOP, delay_s=0.1)
    write_count = len(loop.equipment.writes)
    # No new setpoint can arrive. The pause exceeds the age limit of 3 periods, but not the request's timeout.
    for name in ["replica0", "replica1"]:
        loop.deployment.processes[name].kill()
    time.sleep(1.1)
    loop.deployment.processes["actuator0"].send_signal(signal.SIGCONT)
    loop.wait_for_integer("704.WSet", 0)
    assert not any(integer for name, integer in loop.equipment.writes[write_count:] if name == "704.WSet")


def test_equipment_that_closes_idle_connections_follows_and_gets_the_safe_value_on_sigterm(loop: Loop) -> None:
    loop.equipment.idle_timeout_s = 0.1
    loop.dispatch_power()
    loop.wait_for_power()
    signal_before_writes(loop, signal.SIGTERM)
    assert loop.deployment.processes["actuator0"].wait(TIMEOUT_S) == 0
    assert dict(loop.equipment.writes)["704.WSet"] == 0


def test_the_feedback_ends_while_a_request_waits_for_a_long_timeout(tmp_path: Path) -> None:
    with run_loop(tmp_path, "timeout_ms = 60000\nrevert_timeout_s = 70") as loop:
        loop.equipment.model_delays_s = {704: math.inf}
        loop.wait_for_alarm("the write cycle is over 1s late")
        loop.wait_for_alarm("stale_input: .*applied_active_power")


@pytest.mark.parametrize("connection_count_max", [2, 4])
def test_a_trip_does_not_wait_for_the_first_timeout_of_another_model(tmp_path: Path, connection_count_max: int) -> None:
    with run_loop(tmp_path, "timeout_ms = 60000\nrevert_timeout_s = 70") as loop:
        equipment, waiting_tasks = loop.equipment, set[object]()

        def ignore_battery_reads(model_id: int, name: str) -> None:
            equipment.model_delays_s = {} if name else {802: math.inf}
            if (model_id, name) == (802, ""):
                waiting_tasks.add(asyncio.current_task())

        silent_at = time.monotonic()
        equipment.connection_count_max, equipment.observe_request = connection_count_max, ignore_battery_reads
        wait_until(lambda: len(waiting_tasks) >= 2, loop.describe_state)
        call_between_requests(set_phase_voltages, equipment, 5179)
        loop.wait_for_integer("802.SetOp", DISCONNECT)
        assert time.monotonic() - silent_at < 60


def assert_disconnection_without_lockout(loop: Loop) -> None:
    loop.wait_for_integer("802.SetOp", DISCONNECT)
    write_count = len(loop.equipment.writes)
    wait_until(lambda: loop.equipment.writes[write_count:].count(("704.WSet", 0)) > 15, loop.describe_state)
    assert LOCKOUT_ALARM not in "".join(loop.deployment.list_alarms(0))


def test_one_preempted_status_read_does_not_lock_out_a_trip(tmp_path: Path) -> None:
    with run_loop(tmp_path, "interval_ms = 200\ntimeout_ms = 60000\nrevert_timeout_s = 70") as loop:
        equipment, writer_tasks, has_ignored_read = loop.equipment, set[object](), threading.Event()

        def ignore_one_status_read(model_id: int, name: str) -> None:
            equipment.model_delays_s = {}
            if name:
                writer_tasks.add(asyncio.current_task())
            elif model_id == 802 and asyncio.current_task() in writer_tasks and not has_ignored_read.is_set():
                equipment.model_delays_s = {802: math.inf}
                set_phase_voltages(equipment, 5179)
                has_ignored_read.set()

        equipment.connection_count_max, equipment.observe_request = 4, ignore_one_status_read
        assert_disconnection_without_lockout(loop)


def test_a_table_with_a_long_interval_neither_delays_a_trip_nor_locks_out(tmp_path: Path) -> None:
    deployment, equipment = create_deployment(tmp_path, 1), FieldEquipment()
    table = f'[[site.sunspec]]\naddresses = ["{HOST}:{FIRST_PORT + 1}"]\ninterval_ms = 60000\ntimeout_ms = 5000\n'
    table += 'heartbeat_timeout_s = 0\nchannels = { state_of_health = "802.SoC" }\n'
    deployment.replace_text("[ride_through]\n", table)
    deployment.replace_text("interval_ms = 100", "interval_ms = 200\ntimeout_ms = 1500")
    with serve_equipment(equipment), serve_equipment(FieldEquipment(), 1), deployment.run_nodes():
        loop = Loop(deployment, 0, equipment)
        loop.dispatch_power(0, mode=3)
        assert_disconnection_without_lockout(loop)


def test_a_write_cycle_that_outlasts_the_revert_timer_is_refused(loop: Loop) -> None:
    loop.equipment.connection_count_max, loop.equipment.model_delays_s = 4, {704: 0.7}
    loop.wait_for_alarm("too long for revert_timeout_s = 3")
    with loop.expect_power(0):
        assert "revert_timeout_s = 3 must be at least" in check_slow_equipment(loop)


def check_slow_equipment(loop: Loop) -> str:
    """Reads of the marker, which is in no model, stand in for the writes."""
    loop.equipment.model_delays_s[0] = loop.equipment.model_delays_s[704]
    return loop.deployment.run_command("check-sunspec", expected_status=1)


def test_only_a_command_starts_an_inverter_that_was_stopped_locally(tmp_path: Path) -> None:
    with run_loop(tmp_path, "", '"802.SetInvState", values = { 0 = 2, 1 = 3, 2 = 1, 3 = 1 }') as loop:
        loop.set_integer("802.SetInvState", 1)
        loop.wait_for_alarm("802.SetInvState waits for a new `dispatch`")
        time.sleep(4)
        assert loop.equipment.get_integer("802.SetInvState") == 1
        for mode, integer in [(1, 3), (0, 2), (CEASE, 1), (1, 3)]:
            loop.dispatch_power(100, mode)
            loop.wait_for_integer("802.SetInvState", integer)
        loop.wait_for_power(100)


def test_a_restarted_node_without_a_revert_timer_does_not_enable_a_disabled_function(tmp_path: Path) -> None:
    with run_loop(tmp_path, "revert_timeout_s = 0") as loop:
        loop.set_integer("704.WSetEna", 0)
        loop.wait_for_alarm("704.WSetEna waits for a new `dispatch`")
        restart_node(loop.deployment, "actuator0")
        time.sleep(3)
        assert loop.equipment.get_integer("704.WSetEna") == 0
        loop.wait_for_alarm("704.WSetEna waits for a new `dispatch`")
        loop.dispatch_power(100)
        loop.wait_for_power(100)


def test_refused_connections_cause_no_quiet_time(loop: Loop) -> None:
    """After a quiet time, the first request would come later than `idle_timeout_s`, and cost another connection."""
    equipment, accepted_clients = loop.equipment, list[asyncio.StreamWriter]()

    class RefusingClients(list[asyncio.StreamWriter]):
        def append(self, client: asyncio.StreamWriter) -> None:
            super().append(client)
            accepted_clients.append(client)
            equipment.connection_count_max = 0 if len(accepted_clients) <= 2 else 2

    loop.deployment.processes["sensor0"].kill()
    wait_until(lambda: len(equipment.clients) == 1, loop.describe_state)
    equipment.clients, equipment.idle_timeout_s = RefusingClients(equipment.clients), 2.5
    call_between_requests(equipment.close_connections)
    wait_until(lambda: len(accepted_clients) >= 3, loop.describe_state)
    write_count = len(equipment.writes)
    wait_until(lambda: len(equipment.writes) > write_count, loop.describe_state)
    assert len(accepted_clients) == 3


def test_check_sunspec_finds_a_trip_that_takes_300_s(tmp_path: Path) -> None:
    with serve_equipment(FieldEquipment()) as equipment:
        equipment.set_integer("701.Hz", 61_500)
        assert "tripped: frequency" in create_deployment(tmp_path, 1).run_command("check-sunspec", expected_status=1)


def test_replaced_replicas_release_a_lockout(loop: Loop) -> None:
    deployment = loop.deployment
    for name in ["replica0", "replica1", "replica2"]:
        process = deployment.processes.pop(name)
        process.terminate()
        process.wait(TIMEOUT_S)
        shutil.rmtree(deployment.directory / "data" / name)
        deployment.run_command("replace", name)
        for process in deployment.processes.values():
            process.send_signal(signal.SIGHUP)
        deployment.start_node(name)
        deployment.wait_for_health()
    loop.set_integer("802.SetOp", DISCONNECT)
    loop.wait_for_alarm(LOCKOUT_ALARM)
    time.sleep(1)
    loop.dispatch_power()
    loop.wait_for_alarm("waits for the controller")


def test_check_sunspec_refuses_a_second_battery_and_a_frozen_heartbeat(tmp_path: Path) -> None:
    deployment = create_deployment(tmp_path, 2)
    with serve_equipment(FieldEquipment(), 0) as first, serve_equipment(FieldEquipment(), 1) as second:
        first.battery_count, second.read_overrides = 2, {"802.Hb": 1}
        sections = deployment.run_command("check-sunspec", expected_status=1).split("site0/")[1:]
    assert "lists it 2 times" in sections[0]
    assert "802.Hb has not changed" in sections[1]


def test_check_sunspec_refuses_two_names_of_one_address(tmp_path: Path) -> None:
    deployment = create_deployment(tmp_path, 2)
    # The resolver takes one number as an IPv4 address.
    alias = int.from_bytes(bytes(map(int, HOST.split("."))), "big")
    deployment.replace_text(f"{HOST}:{FIRST_PORT + 1}", f"{alias}:{FIRST_PORT}")
    assert "two loops or setpoints would write" in deployment.run_command("check-sunspec", expected_status=2)
    assert "two loops or setpoints would write" in deployment.run_command("actuator", "actuator0", expected_status=2)


def test_check_sunspec_times_the_polls_behind_one_bridge_together(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, 20, 6, "unit_ids = [1, 2, 3, 4, 5, 6]", controller="droop")
    for index in range(1, 6):
        deployment.replace_text(f':{FIRST_PORT + index}"', f':{FIRST_PORT}"')
    with serve_equipment(FieldEquipment()) as bridge:
        # This blocks the event loop, so the bridge serves one request at a time.
        bridge.connection_count_max, bridge.observe_request = 12, lambda _model_id, _name: time.sleep(0.008)
        assert "age limits allow 50 ms" in deployment.run_command("check-sunspec", expected_status=1)


def test_check_sunspec_counts_the_connections_of_sites_that_share_a_bridge(tmp_path: Path) -> None:
    deployment = Deployment(tmp_path, PERIOD_MS, 1, controller="droop")
    sites = ["--site", f"{HOST}:8000,{HOST}:8100", "--site", f"{HOST}:8200,{HOST}:8300"]
    deployment.run_command("init", "two-sites", "--controller=droop", "--period-us=1000000", *sites)
    mapping = "[[site.sunspec]]" + deployment.path.read_text().rpartition("[[site.sunspec]]")[2]
    first, separator, second = (tmp_path / "two-sites/quorumloop.toml").read_text().rpartition("[[site]]")
    second_mapping = mapping.replace("addresses =", "unit_ids = [2]\naddresses =")
    deployment.path.write_text(first + mapping + separator + second + second_mapping)
    with serve_equipment(FieldEquipment()) as bridge:
        bridge.connection_count_max = 3
        assert "must accept 4 connections" in deployment.run_command("check-sunspec", expected_status=1)


@pytest.mark.parametrize("serial_numbers", [(b"A17", b"A17"), (b"A17", b"A18"), (b"000", b"000")])
def test_check_sunspec_compares_serial_numbers(tmp_path: Path, serial_numbers: tuple[bytes, bytes]) -> None:
    with serve_equipment(FieldEquipment(), 0) as first, serve_equipment(FieldEquipment(), 1) as second:
        for equipment, serial_number in zip([first, second], serial_numbers, strict=True):
            equipment.registers[equipment.layout.points["1.SN"]] = serial_number.ljust(32, b"\0")
        output = create_deployment(tmp_path, 2).run_command("check-sunspec", expected_status=None)
    assert "site0/1 at" in output
    assert ("has the same 1.SN" in output) == (serial_numbers == (b"A17", b"A17"))


@pytest.mark.parametrize("counts", [(4711, 4711), (4711, 4712), (3, 3)])
def test_check_sunspec_compares_energy_counters_without_a_serial_number(
    tmp_path: Path, counts: tuple[int, int]
) -> None:
    with serve_equipment(FieldEquipment(), 0) as first, serve_equipment(FieldEquipment(), 1) as second:
        for equipment, count in zip([first, second], counts, strict=True):
            equipment.set_integer("701.TotWhInj", count)
        output = create_deployment(tmp_path, 2).run_command("check-sunspec", expected_status=None)
    assert "site0/1 at" in output
    assert ("has the same energy counters" in output) == (counts == (4711, 4711))
