"""The gateway and six nodes as processes, with the independent client c104 as the control centres."""

import datetime
import os
import random
import re
import signal
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import c104
import pytest
from gateway_site import BACKUP_PORT, COMMAND_DURATION_S, HOST, MAIN_PORT, TIMEOUT_S, VIEWER_PORT, Site, wait_until

STARTDT = bytes([0x68, 4, 0x07, 0, 0, 0])
OUTDATED = c104.Quality.Invalid | c104.Quality.NonTopical


class ControlCentre:
    """It knows the site only from the point list."""

    def __init__(self, site: Site, port: int, has_time_tags: bool = False) -> None:
        self.client = c104.Client(tick_rate_ms=50, command_timeout_ms=TIMEOUT_S * 1000)
        self.connection = self.client.add_connection(HOST, port, init=c104.Init.NONE)
        self.points, self.messages = {}, []
        station = self.connection.add_station(1)
        for row in site.points:
            type_name = re.findall(r"[CM]_\w+", row["types"])[-1 if has_time_tags else 0]
            point = station.add_point(int(row["address"]), getattr(c104.Type, type_name))
            self.points[int(row["loop"].split("/")[1]), row["name"]] = point
            if row["direction"] == "monitor":
                point.on_receive(self.store_message)

    def store_message(
        self, point: c104.Point, previous_info: c104.Information, message: c104.IncomingMessage
    ) -> c104.ResponseState:
        self.messages.append((point.io_address, message.cot, point.value, point.quality.is_good()))
        return c104.ResponseState.NONE

    def __enter__(self) -> "ControlCentre":
        self.client.start()
        self.wait_for_connection()
        return self

    def __exit__(self, *_: object) -> None:
        self.client.stop()

    def wait_for_connection(self) -> None:
        def is_started() -> bool:
            if self.connection.state == c104.ConnectionState.OPEN_MUTED:
                self.connection.unmute()
            return self.connection.state == c104.ConnectionState.OPEN

        wait_until(is_started, lambda: self.connection.state)

    def send_command(self, loop_id: int, name: str, value: float | bool, age_s: float = 0) -> bool:
        point = self.points[loop_id, name]
        has_time_tag = point.type in [c104.Type.C_SE_TC_1, c104.Type.C_SC_TA_1]
        sent_at = datetime.datetime.now() - datetime.timedelta(seconds=age_s) if has_time_tag else None
        create_info = c104.SingleCmd if name == "trip" else c104.ShortCmd
        point.info = create_info(value, recorded_at=sent_at)
        is_confirmed = point.transmit(c104.Cot.ACTIVATION)
        # c104 would take this command's termination for the next one's failure. The test command's answer follows it.
        assert self.connection.test(1)
        return is_confirmed

    def list_values(self, loop_id: int, name: str, cause: c104.Cot = c104.Cot.SPONTANEOUS) -> list[object]:
        """Lists the good values that have arrived."""
        key = (self.points[loop_id, name].io_address, cause)
        return [value for *other, value, is_good in list(self.messages) if tuple(other) == key and is_good]

    def wait_for_value(self, loop_id: int, name: str, expected: object) -> None:
        wait_until(lambda: self.list_values(loop_id, name)[-1:] == [expected], lambda: self.list_values(loop_id, name))


@pytest.fixture
def site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    # c104 uses the local time in its time tags.
    monkeypatch.setenv("TZ", "UTC")
    time.tzset()
    site = Site(tmp_path)
    try:
        site.start_processes()
        site.wait_for_nodes()
        yield site
    finally:
        site.stop_processes(*site.processes)


def test_setpoints_take_effect_and_both_control_centres_see_the_result(site: Site) -> None:
    with ControlCentre(site, MAIN_PORT) as main, ControlCentre(site, VIEWER_PORT) as viewer:
        assert main.send_command(0, "active_power_kw", 300.0)
        assert site.fetch_values(0) == [300, 0, 0]
        main.points[0, "mode"].command_mode = c104.CommandMode.SELECT_AND_EXECUTE
        assert main.send_command(0, "mode", 1.0)
        assert not main.send_command(0, "active_power_kw", 1e6)
        assert not main.send_command(0, "mode", 3.0)
        assert not viewer.send_command(0, "active_power_kw", 5.0)
        assert [site.fetch_values(0), site.fetch_values(1)] == [[300, 0, 1], None]
        for centre in [main, viewer]:
            centre.wait_for_value(0, "command.mode", 1)
            centre.wait_for_value(0, "active_power", pytest.approx(300, abs=50))
        age = datetime.datetime.now() - main.points[0, "active_power"].recorded_at
        assert -1 < age.total_seconds() < 10
        assert viewer.connection.interrogation(0xFFFF)
        monitored = {int(row["address"]) for row in site.points if row["direction"] == "monitor"}
        cause = c104.Cot.INTERROGATED_BY_STATION
        wait_until(lambda: {it[0] for it in viewer.messages if it[1] == cause} == monitored, lambda: viewer.messages)
        assert viewer.list_values(0, "command.active_power_kw", cause) == [300]
        assert viewer.points[1, "command.active_power_kw"].quality == c104.Quality.Invalid
        assert main.points[0, "frequency"].read()
    assert "iec104" in site.run_command("audit")


def test_a_command_lasts_as_long_as_its_connection_and_never_overrides_an_operator(site: Site) -> None:
    with ControlCentre(site, BACKUP_PORT, has_time_tags=True) as backup:
        with ControlCentre(site, MAIN_PORT) as main:
            assert main.send_command(0, "active_power_kw", 100.0)
            assert not backup.send_command(1, "active_power_kw", 150.0, age_s=60)
            assert backup.send_command(1, "active_power_kw", 200.0)
            time.sleep(COMMAND_DURATION_S + 1)
            assert [site.fetch_values(0), site.fetch_values(1)] == [[100, 0, 0], [200, 0, 0]]
        # The operator's values must not be renewed, although the control centre stays connected.
        values = ["active_power_kw=7", "reactive_power_kvar=8", "mode=cease"]
        site.run_command("dispatch", "--loop=site0/1", *values, f"--duration-ms={(COMMAND_DURATION_S + 1) * 1000}")
        site.wait_for_values(0, None)
        site.wait_for_values(1, None)
        site.run_command("dispatch", "--loop=site0/1", *values)
        assert backup.send_command(1, "active_power_kw", 50.0)
        assert site.fetch_values(1) == [50, 8, 2]


def test_a_setpoint_follows_the_rows_of_a_schedule_and_hides_no_fallback_trip(site: Site) -> None:
    with ControlCentre(site, MAIN_PORT) as main:
        start = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=1)
        rows = [f"{start + datetime.timedelta(seconds=4 * index):%FT%TZ},{100 + index},0,run" for index in range(300)]
        path = site.directory / "rows.csv"
        path.write_text("\n".join(["time,active_power_kw,reactive_power_kvar,mode", *rows]))
        site.run_command("schedule", "load", str(path), "--loop=site0/0")
        values = ["active_power_kw=7", "reactive_power_kvar=8", "mode=run"]
        fallback = "--fallback=active_power_kw=0,reactive_power_kvar=0,mode=trip"
        assert main.send_command(0, "reactive_power_kvar", 50.0)
        site.run_command("dispatch", "--loop=site0/1", *values, "--duration-ms=15000", fallback)
        assert main.send_command(1, "reactive_power_kvar", 60.0)
        first_power_kw = 100 + (datetime.datetime.now(datetime.UTC) - start).total_seconds() // 4

        def has_later_row() -> bool:
            values = site.fetch_values(0)
            return values is not None and values[0] >= first_power_kw + 3 and values[1] == 50

        wait_until(has_later_row, lambda: site.fetch_command(0))
        wait_until(lambda: site.fetch_command(1)["is_tripped"], lambda: site.fetch_command(1))


def test_a_command_outside_a_new_range_is_renewed_and_changed_with_its_clamped_value(site: Site) -> None:
    with ControlCentre(site, MAIN_PORT) as main:
        assert all(main.send_command(loop_id, "active_power_kw", 1500.0) for loop_id in [0, 1])
        site.run_command("set", "--all", "rated_power_kw=1000")
        assert not main.send_command(0, "active_power_kw", 1500.0)
        assert main.send_command(0, "mode", 2.0)
        time.sleep(COMMAND_DURATION_S + 1)
        assert [site.fetch_values(0), site.fetch_values(1)] == [[1000, 0, 2], [1000, 0, 0]]


def test_no_command_ends_a_trip_and_an_absent_control_centre_gets_its_events_later(site: Site) -> None:
    with ControlCentre(site, MAIN_PORT) as main:
        main.wait_for_value(0, "operator_trip", False)
        assert main.send_command(0, "trip", True)
        main.wait_for_value(0, "operator_trip", True)
        main.wait_for_value(0, "tripped", True)
        assert not main.send_command(0, "trip", False)
        assert not main.send_command(0, "mode", 1.0)
        assert site.fetch_command(0)["is_tripped"]
        site.run_command("reset", "--loop=site0/0")
        main.wait_for_value(0, "operator_trip", False)
        assert main.send_command(0, "mode", 1.0)
        site.stop_processes("replica3")
        main.wait_for_value(1, "node_fault", True)
        with ControlCentre(site, VIEWER_PORT) as viewer:
            viewer.wait_for_value(1, "node_fault", True)
            assert viewer.list_values(0, "operator_trip") == main.list_values(0, "operator_trip")
            assert True not in viewer.list_values(1, "operator_trip")
        site.stop_processes("iec104")
        wait_until(lambda: not main.connection.is_connected, lambda: main.connection.state)
        site.start_gateway()
        main.wait_for_connection()
        assert main.send_command(1, "reactive_power_kvar", 20.0)


def test_without_a_quorum_values_are_marked_and_commands_refused(site: Site) -> None:
    with ControlCentre(site, MAIN_PORT) as main:
        frequency, alarm = main.points[0, "frequency"], main.points[0, "operator_trip"]
        main.wait_for_value(0, "frequency", pytest.approx(60, abs=1))
        site.processes["replica0"].send_signal(signal.SIGSTOP)
        assert main.send_command(0, "active_power_kw", 100.0)
        main.wait_for_value(0, "command.active_power_kw", 100)
        site.stop_processes("replica1", "replica2")
        assert not main.send_command(1, "active_power_kw", 200.0)
        wait_until(lambda: frequency.quality == OUTDATED and not alarm.quality.is_good(), lambda: frequency.quality)
        main.wait_for_value(0, "uncontrolled", True)
        site.processes["replica0"].send_signal(signal.SIGCONT)
        site.start_node("replica1")
        site.start_node("replica2")
        wait_until(lambda: frequency.quality.is_good() and alarm.quality.is_good(), site.fetch_status)
        assert site.fetch_values(1) is None


def test_a_removed_loop_and_a_revoked_key_end_their_commands_only_once_that_is_applied(site: Site) -> None:
    with ControlCentre(site, MAIN_PORT) as main:
        site.path.write_text(site.path.read_text().replace("loop_count = 2", 'loops = ["1"]'))
        time.sleep(3)
        assert main.send_command(0, "active_power_kw", 10.0)
        site.run_command("apply", "--allow-removal")
        frequency = main.points[0, "frequency"]
        wait_until(lambda: frequency.quality == OUTDATED, lambda: frequency.quality)
        assert not main.send_command(0, "active_power_kw", 20.0)
        assert main.send_command(1, "active_power_kw", 30.0)
        main.wait_for_value(1, "command.active_power_kw", 30)
        site.run_command("key", "revoke", "iec104")
        site.run_command("apply")
        assert not main.send_command(1, "active_power_kw", 40.0)
        site.wait_for_values(1, None)


def read_until_closed(connection: socket.socket) -> bytes:
    received = b""
    with suppress(ConnectionResetError):
        while chunk := connection.recv(1 << 16):
            received += chunk
    return received


def test_a_closed_connections_trip_is_executed_after_a_pause_but_not_its_setpoint(site: Site) -> None:
    addresses = {(row["loop"], row["name"]): int(row["address"]).to_bytes(3, "little") for row in site.points}
    setpoint = bytes([50, 1, 6, 0, 1, 0, *addresses["site0/0", "active_power_kw"], 0, 0, 0x80, 0x3F, 0])
    trip = bytes([45, 1, 6, 0, 1, 0, *addresses["site0/1", "trip"], 1])
    with socket.create_connection((HOST, MAIN_PORT), TIMEOUT_S) as connection:
        connection.sendall(STARTDT)
        assert connection.recv(1)
        gateway = site.processes["iec104"]
        gateway.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
        for number, asdu in enumerate([setpoint, trip]):
            connection.sendall(bytes([0x68, 4 + len(asdu), 2 * number, 0, 0, 0]) + asdu)
        connection.shutdown(socket.SHUT_WR)
        gateway.send_signal(signal.SIGCONT)
        read_until_closed(connection)
    wait_until(lambda: site.fetch_command(1)["is_tripped"], site.fetch_status)
    with ControlCentre(site, MAIN_PORT) as main:
        assert main.send_command(0, "reactive_power_kvar", 20.0)
    assert site.fetch_values(0) == [0, 20, 0]


def send_flood(seed: int, stop_event: threading.Event) -> None:
    """Sends random bytes, test frames and interrogations, and reads nothing."""
    generator = random.Random(seed)
    interrogations = b"".join(
        bytes([0x68, 14, *(2 * number).to_bytes(2, "little"), 0, 0, 100, 1, 6, 0, 1, 0, 0, 0, 0, 20])
        for number in range(5000)
    )
    while not stop_event.is_set():
        payload = generator.choice([generator.randbytes(4096), bytes([0x68, 4, 0x43, 0, 0, 0]) * 50000, interrogations])
        with suppress(OSError), socket.create_connection((HOST, BACKUP_PORT), 1) as connection:
            connection.sendall(STARTDT + payload)
            stop_event.wait(0.02)


def test_foreign_hosts_and_bad_frames_do_not_disturb_a_control_centre(site: Site) -> None:
    assert "key add iec104" in site.run_command("iec104", expected_status=2)
    with socket.create_connection((HOST, MAIN_PORT), TIMEOUT_S, source_address=(HOST, 0)) as connection:
        connection.sendall(STARTDT)
        assert read_until_closed(connection) == b""
    with socket.create_connection((HOST, MAIN_PORT), TIMEOUT_S) as connection:
        connection.sendall(bytes([0x68, 255]))
        assert read_until_closed(connection) == b""
    stop_event = threading.Event()
    threads = [threading.Thread(target=send_flood, args=(seed, stop_event)) for seed in range(3)]
    with ControlCentre(site, MAIN_PORT) as main:
        try:
            for thread in threads:
                thread.start()
            for value in range(10, 60, 10):
                assert main.send_command(0, "active_power_kw", float(value))
            main.wait_for_value(0, "command.active_power_kw", 50)
        finally:
            stop_event.set()
        assert main.connection.disconnected_at is None
    for thread in threads:
        thread.join()
