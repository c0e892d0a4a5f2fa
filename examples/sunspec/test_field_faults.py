"""Failures of single models and unusual equipment, on running nodes. The cases run at the same time, each on a loop."""

import asyncio
import math
import time
from collections.abc import Iterator

import pytest

from deployment import call_between_requests, wait_until
from field_equipment import BRIDGE_TIMEOUT, DISCONNECT, DISCONNECTED
from test_field_equipment import LIMIT_KW, Cases, Loop, Run, create_deployment, run_cases, set_phase_voltages

EMERGENCY_STOP, OVER_TEMPERATURE = 1 << 6, 1 << 1


def the_contactor_opens_without_power(loop: Loop) -> None:
    equipment, opening_powers_kw = loop.equipment, list[float]()

    def record_power(_model_id: int, name: str) -> None:
        if name == "802.SetOp":
            opening_powers_kw.append(equipment.powers_kw[-1])

    equipment.observe_request = record_power
    loop.set_integer("802.Evt1", OVER_TEMPERATURE)
    loop.wait_for_integer("802.SetOp", DISCONNECT)
    assert opening_powers_kw[0] == 0


def a_function_that_is_disabled_after_a_read_stays_disabled(loop: Loop) -> None:
    def disable_after_read(model_id: int, name: str) -> None:
        if (model_id, name) == (704, ""):
            loop.equipment.observe_request = lambda _model_id, _name: None
            asyncio.get_running_loop().call_soon(loop.equipment.set_integer, "704.WSetEna", 0)

    loop.equipment.observe_request = disable_after_read
    loop.wait_for_alarm("not armed: 704.WSetEna is 0")
    loop.dispatch_power()
    time.sleep(4)
    assert loop.equipment.get_integer("704.WSetEna") == 0


def other_equipment_at_the_address_gets_no_write(loop: Loop) -> None:
    def exchange_equipment() -> int:
        loop.equipment.set_serial_number("8452")
        loop.equipment.close_connections()
        return len(loop.equipment.writes)

    write_count = call_between_requests(exchange_equipment)
    loop.wait_for_alarm('found serial number "8452"')
    loop.wait_for_power(0)
    assert len(loop.equipment.writes) == write_count


def an_emergency_stop_in_one_poll_trips(loop: Loop) -> None:
    equipment, actuator_tasks, pulses = loop.equipment, set[object](), iter([EMERGENCY_STOP])

    def pulse_alarm(model_id: int, _name: str) -> None:
        # Only the actuator node reads model 704.
        if model_id == 704:
            actuator_tasks.add(asyncio.current_task())
        is_poll = model_id == 701 and actuator_tasks and asyncio.current_task() not in actuator_tasks
        equipment.set_integer("701.Alrm", next(pulses, 0) if is_poll else 0)

    equipment.observe_request = pulse_alarm
    loop.wait_for_alarm("tripped: .*emergency stop")


def power_that_moves_against_its_setpoint_ends(loop: Loop) -> None:
    loop.equipment.compute_power_kw = lambda setpoint_kw: -setpoint_kw
    loop.wait_for_alarm("against its setpoint|opposite sign")
    with loop.expect_power(0):
        time.sleep(6)


def heartbeats_change_and_unchanged_values_are_not_written(loop: Loop) -> None:
    loop.dispatch_power(0, mode=0)
    loop.wait_for_integer("704.WSet", 0)
    time.sleep(0.5)
    write_count = len(loop.equipment.writes)
    wait_until(lambda: len(loop.equipment.writes) >= write_count + 8, loop.describe_state)
    writes = loop.equipment.writes[write_count:]
    assert {name for name, _ in writes} == {"715.ControllerHb", "802.CtrlHb"}
    assert len(set(writes)) == len(writes)


def a_battery_limit_that_keeps_cutting_the_power_raises_a_warning(loop: Loop) -> None:
    def limit_discharge(_model_id: int, _name: str) -> None:
        is_sagging = loop.equipment.powers_kw[-1] > LIMIT_KW / 2
        loop.equipment.set_integer("802.ADisChaMax", 0 if is_sagging else 2200)

    loop.equipment.observe_request = limit_discharge
    loop.wait_for_alarm("controller_warning: .*limit")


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


def the_droop_starts_from_a_clamp_of_the_equipment(loop: Loop) -> None:
    loop.equipment.limit_setpoint = lambda integer: min(integer, 15_000)
    loop.wait_for_alarm("does not follow: 704.WSet is 150")
    # The droop is 220 kW, which would leave the command of 500 kW above the clamp.
    loop.set_integer("701.Hz", 60_300)
    wait_until(lambda: loop.equipment.powers_kw[-1] < 0, loop.describe_state)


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


CASES: Cases = {
    the_contactor_opens_without_power: {"read_count_max": 100},
    a_function_that_is_disabled_after_a_read_stays_disabled: {"round_remainder": math.floor},
    other_equipment_at_the_address_gets_no_write: {},
    an_emergency_stop_in_one_poll_trips: {},
    power_that_moves_against_its_setpoint_ends: {},
    heartbeats_change_and_unchanged_values_are_not_written: {},
    a_battery_limit_that_keeps_cutting_the_power_raises_a_warning: {},
    a_stopped_heartbeat_does_not_hide_the_emergency_stop: {},
    a_failed_inverter_does_not_hide_a_battery_alarm: {},
    a_silent_battery_does_not_hide_an_overvoltage: {},
    a_silent_battery_does_not_hide_an_overvoltage_without_a_spare_connection: {},
    a_slow_battery_does_not_hide_an_overvoltage: {},
    the_droop_starts_from_a_clamp_of_the_equipment: {},
    a_heartbeat_that_is_no_longer_implemented_has_stopped: {},
    a_discarded_response_does_not_revive_the_heartbeat: {},
    the_writer_discards_an_implausible_response: {},
}


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Run]:
    deployment = create_deployment(tmp_path_factory.mktemp("deployment"), len(CASES))
    deployment.replace_text("interval_ms = 100", "interval_ms = 100\ntimeout_ms = 1000")
    with run_cases(deployment, CASES) as started_run:
        yield started_run


@pytest.mark.parametrize("index", range(len(CASES)), ids=[case.__name__ for case in CASES])
def test_case(run: Run, index: int) -> None:
    run.results[index].result()
