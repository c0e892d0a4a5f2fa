"""`check-sunspec` and commissioning, against field_equipment.py."""

import asyncio
import re
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from deployment import (
    FIRST_PORT,
    HOST,
    QUORUMLOOP,
    TIMEOUT_S,
    Deployment,
    call_between_requests,
    run_coroutine,
    wait_until,
)
from field_equipment import CONNECT, DISCONNECT, FieldEquipment
from test_field_equipment import PERIOD_MS, create_deployment, serve_equipment, set_phase_voltages

# What each piece of equipment has, and the pattern of its error.
CHECKS: list[tuple[Callable[[FieldEquipment], None], str | None]] = [
    (lambda _equipment: None, None),
    (lambda equipment: set_phase_voltages(equipment, 2771), "reports tripped: .*voltage"),
    (lambda equipment: equipment.set_integer("701.Hz", 50_000), "reports tripped: .*frequency"),
    (lambda equipment: equipment.set_integer("802.V", 20_000), "2000 is implausible"),
    (lambda equipment: equipment.set_integer("704.WSetMod", 0xFFFF), "704.WSetMod is not implemented"),
    (lambda equipment: equipment.set_integer("802.LocRemCtl", 1), "802.LocRemCtl is 1"),
    (lambda equipment: equipment.set_integer("715.LocRemCtl", 1), "715.LocRemCtl is 1"),
    (lambda equipment: equipment.set_integer("701.Hz", 61_500), "reports tripped: frequency"),
    (lambda equipment: setattr(equipment, "battery_count", 2), "lists model 802 2 times"),
    (lambda equipment: equipment.read_overrides.update({"802.Hb": 1}), "802.Hb has not changed"),
    (lambda equipment: setattr(equipment, "connection_count_max", 1), "must accept 2 connections"),
    (lambda equipment: setattr(equipment, "quiet_time_s", 10), "no response within timeout_ms"),
    (lambda equipment: setattr(equipment, "quiet_time_s", 0.8), None),
]


def test_check_sunspec_reports_exactly_the_equipment_that_cannot_work(tmp_path: Path) -> None:
    deployment = create_deployment(tmp_path, len(CHECKS))
    deployment.replace_text("interval_ms = 100", "interval_ms = 100\ntimeout_ms = 1500")
    indexes = range(len(CHECKS))
    with ExitStack() as stack:
        all_equipment = [stack.enter_context(serve_equipment(FieldEquipment(), index)) for index in indexes]
        for equipment, (configure, _) in zip(all_equipment, CHECKS, strict=True):
            configure(equipment)
        sections = deployment.run_command("check-sunspec", expected_status=1).split("site0/")[1:]
    for section, (_, pattern) in zip(sections, CHECKS, strict=True):
        assert re.search(f"error: .*{pattern}", section) if pattern else "error:" not in section, section
    assert not any(equipment.writes for equipment in all_equipment)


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
    deployment.run_command(
        "init", "two-sites", "--controller=droop", "--period-us=1000000", "--parameter=reading_age_max_ms=2000", *sites
    )
    mapping = "[[site.sunspec]]" + deployment.path.read_text().rpartition("[[site.sunspec]]")[2]
    first, separator, second = (tmp_path / "two-sites/quorumloop.toml").read_text().rpartition("[[site]]")
    second_mapping = mapping.replace("addresses =", "unit_ids = [2]\naddresses =")
    deployment.path.write_text(first + mapping + separator + second + second_mapping)
    with serve_equipment(FieldEquipment()) as bridge:
        bridge.connection_count_max = 3
        assert "must accept 4 connections" in deployment.run_command("check-sunspec", expected_status=1)


def test_an_identity_that_cannot_be_told_apart_fails_until_it_is_confirmed(tmp_path: Path) -> None:
    deployment = create_deployment(tmp_path, 3)
    with serve_equipment(FieldEquipment(), 0) as shared, serve_equipment(FieldEquipment(), 2) as unnamed:
        shared.connection_count_max = 4
        unnamed.set_serial_number("")
        second_address = run_coroutine(asyncio.start_server(shared.serve_client, HOST, FIRST_PORT + 1))
        output = deployment.commission_equipment(expected_status=1)
        call_between_requests(second_address.close)
        assert re.search(r"site0/0: error: the identity of .* is unknown: .*:5021 unit 1 has the same serial", output)
        assert re.search(r"site0/1: error: the identity of .* is unknown: .*:5020 unit 1 has the same serial", output)
        assert re.search(r"site0/2: error: the identity of .* is unknown: 1.SN is empty", output)
        assert not shared.writes + unnamed.writes
        deployment.commission_equipment("--loop=site0/2", "--accept-unknown-identity")
        deployment.run_command("check-sunspec", "--loop=site0/2")


def test_commissioning_asks_first_and_ends_its_power_when_it_is_interrupted(tmp_path: Path) -> None:
    deployment = create_deployment(tmp_path, 1)
    with serve_equipment(FieldEquipment()) as equipment:
        output = deployment.run_command("check-sunspec", "--commission", answer="\n", expected_status=1)
        assert "125 kW (704.WSet) and 60.5 kvar (704.VarSet)" in output
        assert not equipment.writes
        command = [str(QUORUMLOOP), "check-sunspec", "--commission"]
        with subprocess.Popen(command, env=deployment.environment, stdin=subprocess.PIPE) as process:
            assert process.stdin
            process.stdin.write(b"y\n")
            process.stdin.close()
            wait_until(lambda: equipment.powers_kw[-1] == 125, lambda: equipment.writes)
            process.send_signal(signal.SIGINT)
            assert process.wait(TIMEOUT_S) == 1
        assert [dict(equipment.writes)[name] for name in ["704.WSet", "704.WSetEna"]] == [0, 0]
    for name in ["sensor0", "actuator0"]:
        assert "check-sunspec --commission" in deployment.run_command(name[:-1], name, expected_status=2)


def test_commissioning_closes_a_switch_only_on_request_and_opens_it_again(tmp_path: Path) -> None:
    deployment = create_deployment(tmp_path, 1)
    with serve_equipment(FieldEquipment()) as equipment:
        equipment.set_integer("802.SetOp", DISCONNECT)
        equipment.set_integer("701.ConnSt", 0)
        assert "add --close" in deployment.commission_equipment(expected_status=1)
        assert not equipment.writes
        deployment.commission_equipment("--close")
        assert [integer for name, integer in equipment.writes if name == "802.SetOp"] == [CONNECT, DISCONNECT]


def test_equipment_does_not_pass_to_another_loop_when_an_address_is_removed(tmp_path: Path) -> None:
    deployment = create_deployment(tmp_path, 3)
    with (
        serve_equipment(FieldEquipment(), 0),
        serve_equipment(FieldEquipment(), 1) as second,
        serve_equipment(FieldEquipment(), 2) as reversed_equipment,
    ):
        reversed_equipment.compute_power_kw = lambda setpoint_kw: -setpoint_kw
        output = deployment.commission_equipment(expected_status=1)
        assert re.search("site0/1: commissioned(?s:.*)site0/2: error: the power moves against the setpoint", output)
        deployment.replace_text(f'"{HOST}:{FIRST_PORT}", ', "")
        deployment.replace_text(f', "{HOST}:{FIRST_PORT + 2}"', "")
        deployment.replace_text("loop_count = 3", "loop_count = 1")
        write_count = len(second.writes)
        assert "has no equipment at" in deployment.run_command("actuator", "actuator0", expected_status=2)
        assert "which is commissioned for site0/1" in deployment.commission_equipment(expected_status=1)
        assert len(second.writes) == write_count
        deployment.replace_text("loop_count = 1", 'loops = ["1"]')
        assert re.search("commissioned +yes", deployment.run_command("check-sunspec"))
