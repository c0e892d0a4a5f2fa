"""Running nodes in network namespaces, against other implementations. They need root, iproute2 and tshark."""

import cmath
import json
import math
import re
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from open61850 import scl
from open61850.pcap import PcapWriter
from open61850.sv_publisher import SvStream, Wave, build_template, render_frame

from namespaces import (
    EQUIPMENT,
    EXAMPLE_DIRECTORY,
    PROCESS_INTERFACE,
    SWITCH,
    TARGET_DIRECTORY,
    Site,
    get_address,
    get_port,
    open_site,
    wait_until,
)
from run_site import check_decoders, restart_nodes

POWER_KW = 300
CONTROL_BLOCK = "site0_actuator0Loop_0/LLN0$GO$Setpoints"
# Loop N has 120 kW times N.
METER_PROGRAM = """
import signal, sys
from open61850.sv_publisher import Publisher, SvStream, three_phase
publisher = Publisher(sys.argv[1], rate=4800, asdus_per_frame=8, engine="native")
for index in range(int(sys.argv[2])):
    waves = three_phase(i_peak=100 * index * 2**0.5, v_peak=400 * 2**0.5, freq_hz=60, layout="4I4U")
    addresses = "01:0c:cd:04:00:01", f"02:00:00:01:00:{index:02x}"
    publisher.add(SvStream(f"Meter{index}MU0101", 0x4000, *addresses, waves, smp_synch=2))
publisher.start()
signal.pause()
"""


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with open_site(tmp_path, TARGET_DIRECTORY / "debug/quorumloop") as opened_site:
        yield opened_site


def configure_site(site: Site, has_pairs: bool = False) -> None:
    site.create_configuration("--period-us=20000", "--controller=droop", has_pairs=has_pairs)
    for name in site.node_names:
        site.add_node_setting(name, 'polling = "sleep"')


def start_site(site: Site, has_pairs: bool = False) -> None:
    configure_site(site, has_pairs)
    site.start_equipment()
    site.start_at_power(POWER_KW)


def wait_for_status(site: Site, pattern: str) -> None:
    wait_until(lambda: re.search(pattern, site.run_command("status", expected_status=None)), site.describe_state)


def wait_for_mode(site: Site, mode: int) -> None:
    wait_until(lambda: site.read_output()[::2] == (0, mode), site.describe_state)


def set_link(site: Site, host: str, state: str) -> None:
    site.run_program(SWITCH, "ip", "link", "set", get_port(host, PROCESS_INTERFACE), state)


def test_other_implementations_decode_the_setpoints_the_misses_and_the_scl_file(site: Site) -> None:
    start_site(site)
    capture = site.start_capture()
    time.sleep(1)
    site.stop_program("replica0", signal.SIGKILL)
    site.stop_program("replica1", signal.SIGKILL)
    wait_for_mode(site, 0)
    time.sleep(1)
    site.stop_program("capture")
    assert check_decoders(site, capture)
    text = site.run_program(SWITCH, sys.executable, EXAMPLE_DIRECTORY / "decode_capture.py", capture, CONTROL_BLOCK)
    messages = [values.split(",")[::2] for values in re.findall(r"lifetime_ms=60 \{(.*)\}", text)]
    applied_period, powers_kw = None, list[float]()
    for high, low, is_miss, applied_high, applied_low, power_kw, *_ in messages:
        period = int(high) << 31 | int(low)
        assert abs(period * 0.02 - time.time()) < 120
        if is_miss == "false":
            assert period > (applied_period or 0)
            applied_period = period
            powers_kw.append(float(power_kw))
        assert applied_period in [None, int(applied_high) << 31 | int(applied_low)]
    assert abs(max(powers_kw) - POWER_KW) <= 12
    assert [messages[-1][2], *map(float, messages[-1][5:])] == ["true", 0, 0, 0, 100]

    (site.directory / "actuator0.cid").write_text(site.run_command("export-scl", "actuator0"))
    (ied,) = scl.load_ieds(site.directory / "actuator0.cid")
    control = ied.goose_controls[0].goose_control(src_mac="02:00:00:00:00:01")
    names = ["goose.gocbRef", "goose.datSet", "goose.goID", "goose.confRev", "goose.appid", "eth.dst", "vlan.priority"]
    options = [option for name in names for option in ["-e", name]]
    fields = site.run_program(SWITCH, "tshark", "-r", capture, "-c1", "-T", "fields", *options).splitlines()[0]
    expected = [control.gocb_ref, control.dat_set, control.go_id, control.conf_rev, f"{control.app_id:#06x}"]
    assert fields.split("\t") == [*map(str, expected), control.dst_mac.lower(), str(control.vlan_priority)]


def test_each_invalid_input_ends_the_power_with_its_cause(site: Site) -> None:
    start_site(site)
    for name, value, normal_value, cause in [
        ("smp_synch", 0, 2, "not synchronized"),
        ("sample_quality", 0x800, 0, "quality is 0x0800"),
        ("inverter_quality", 0x10, 0, "Inverter0.*quality is 0x0010"),
    ]:
        site.set_condition(name, value)
        wait_for_mode(site, 0)
        wait_for_status(site, cause)
        site.set_condition(name, normal_value)
        site.wait_for_power(POWER_KW)
    site.set_condition("lost_frame_number", 7)
    wait_for_status(site, "samples were lost")
    site.set_condition("lost_frame_number", -1)
    site.stop_program(EQUIPMENT, signal.SIGKILL)
    wait_for_status(site, "Battery0.*nothing is heard")


def test_a_short_emergency_stop_trips_and_the_trip_outlasts_both_actuator_nodes(site: Site) -> None:
    start_site(site, has_pairs=True)
    site.set_condition("emergency_stop", 1)
    wait_for_mode(site, 3)
    site.set_condition("emergency_stop", 0)
    first_line = len(site.read_log(EQUIPMENT))
    for name in ["actuator0", "actuator1"]:
        site.stop_program(name, signal.SIGKILL)
    time.sleep(1)
    site.start_node("actuator1")
    site.wait_for_node("actuator1")
    time.sleep(2)
    assert set(re.findall(r"mode (\d)", site.read_log(EQUIPMENT)[first_line:])) == {"3"}


def test_one_node_of_each_pair_runs_the_site_and_a_replaced_interface_is_used_again(site: Site) -> None:
    start_site(site, has_pairs=True)
    for name in ["sensor0", "actuator0"]:
        site.run_program(name, "ip", "link", "delete", PROCESS_INTERFACE)
    wait_for_status(site, "(?<!GOOSE: )cannot use the interface process0")
    wait_for_status(site, "cannot send GOOSE: cannot use the interface process0")
    site.run_command("dispatch", "--all", "active_power_kw=100", "reactive_power_kvar=-50", "mode=1")
    site.wait_for_power(100, -50)
    for name in ["sensor1", "actuator1"]:
        set_link(site, name, "down")
    wait_until(lambda: site.read_output()[0] == 0, site.describe_state)
    for name in ["sensor1", "actuator1"]:
        wait_until(lambda name=name: "process0 has no link" in site.read_log(name), site.describe_state)
    for name in ["sensor0", "actuator0"]:
        site.connect_host(name, PROCESS_INTERFACE)
    site.wait_for_power(100, -50)


def test_restarts_beside_a_liar_give_the_equipment_no_false_setpoint(site: Site) -> None:
    start_site(site, has_pairs=True)
    capture = site.start_capture()
    restart_nodes(site, [signal.SIGKILL])
    site.wait_for_power(POWER_KW)
    site.stop_program("capture")
    report = site.run_command("check-iec61850", "actuator0", "--capture", capture, expected_status=None)
    assert "Periods: " in report and "two different" not in report and "is not heard" not in report, report
    text = site.run_program(SWITCH, sys.executable, EXAMPLE_DIRECTORY / "decode_capture.py", capture, CONTROL_BLOCK)
    powers_kw = [float(values.split(",")[10]) for values in re.findall(r"\{(.*)\}", text)]
    assert min(powers_kw) >= -25 and abs(max(powers_kw) - POWER_KW) <= 25


def test_a_flood_of_malformed_and_simulated_frames_neither_trips_nor_stops_a_node(site: Site) -> None:
    start_site(site)
    site.start_flood()
    wait_until(lambda: site.read_log("flood").count("frames") >= 4, lambda: site.read_log("flood"))
    report = site.run_command("check-iec61850", "--interface", PROCESS_INTERFACE, "--duration-s=1", host="sensor0")
    assert "Simulated GOOSE" in report and "Malformed frames: 0" not in report, report
    site.stop_program("flood", signal.SIGKILL)
    site.wait_for_power(POWER_KW)
    assert all(process.poll() is None for process in site.processes.values())
    assert "mode 3" not in site.read_log(EQUIPMENT)


def test_apply_refuses_an_incomplete_table_and_keeps_each_loop_on_its_equipment(site: Site) -> None:
    start_site(site)
    site.replace_text("loop_count = 1", 'loops = ["spare", "0"]')
    assert "has no entry for the loop spare" in site.run_command("apply", "--allow-restart", expected_status=2)
    text = site.path.read_text()
    for line in re.findall(r'(?m)^"0" = .*\n', text):
        spare_line = line.replace('"0"', "spare").replace('-00"', '-01"').replace("0x1000", "0x1002")
        site.replace_text(line, line + spare_line)
    site.run_command("apply", "--allow-restart")
    site.wait_for_power(POWER_KW)
    report = site.run_command("check-iec61850", "actuator0", host=EQUIPMENT, expected_status=None)
    assert re.search(r"site0/spare at its equipment\n  active_power = 0 kW", report), report
    site.replace_text('loops = ["spare", "0"]', 'loops = ["0"]')
    site.path.write_text(re.sub(r"(?m)^spare = .*\n", "", site.path.read_text()))
    site.run_command("apply", "--allow-restart", "--allow-removal")
    site.wait_for_node("actuator0")
    site.run_command("dispatch", "--all", "active_power_kw=-100", "reactive_power_kvar=0", "mode=1")
    site.wait_for_power(-100)


def test_the_battery_stays_on_sunspec_in_the_same_loop(site: Site) -> None:
    configure_site(site)
    text = (EXAMPLE_DIRECTORY.parent / "sunspec/inverter.toml").read_text().partition("[site.sunspec.setpoints]")[0]
    text = re.sub(r"(?ms)^phase_voltage_1.*?^(dc_voltage.*?)^switch_status.*?^\]\n", r"\1", text)
    text = text.replace("127.0.0.1", get_address(EQUIPMENT))
    site.path.write_text(site.path.read_text().partition("# The battery.")[0] + text)
    server = [sys.executable, EXAMPLE_DIRECTORY.parent / "sunspec/server.py", "--host", get_address(EQUIPMENT)]
    site.start_program("battery", EQUIPMENT, *server)
    site.start_equipment()
    commission = ["check-sunspec", "--commission", "--yes"]
    wait_until(
        lambda: "Errors: 0" in site.run_command(*commission, expected_status=None),
        lambda: site.run_command(*commission),
    )
    site.start_at_power(POWER_KW)
    site.stop_program("battery", signal.SIGKILL)
    wait_for_mode(site, 0)


@pytest.mark.parametrize(("controller", "rate", "frequency_hz"), [("droop", 4800, 59.37), ("droop-50hz", 4000, 50.81)])
def test_the_measurements_of_another_publisher_match_its_phasors(
    site: Site, controller: str, rate: int, frequency_hz: float
) -> None:
    site.create_configuration(f"--controller={controller}")
    currents, voltages = [(900, -35), (1000, -160), (1100, 95)], [(390, 0), (402, -121), (415, 118)]
    waves = [
        Wave(math.sqrt(2) * rms, degrees, frequency_hz, scale=scale)
        for phases, scale in [(currents, 1000), (voltages, 100)]
        for rms, degrees in [*phases, (0, 0)]
    ]
    stream = SvStream("Meter0MU0101", 0x4000, "01:0c:cd:04:00:01", "02:00:00:01:00:00", waves, smp_synch=2)
    template, capture = build_template(stream, 1, rate), site.directory / "samples.pcap"
    with PcapWriter(capture) as writer:
        for number in range(3 * rate):
            writer.write(render_frame(template, stream, *divmod(number, rate), rate), 1000 + number / rate)
    result = json.loads(
        site.run_command("check-iec61850", "sensor0", "--capture", capture, "--json", expected_status=1)
    )
    readings = {name: value for name, value in result["readings"]["site0/0"].items() if value is not None}
    power_kva = sum(
        cmath.rect(voltage * current / 1000, math.radians(voltage_degrees - current_degrees))
        for (voltage, voltage_degrees), (current, current_degrees) in zip(voltages, currents, strict=True)
    )
    expected = {"active_power": power_kva.real, "reactive_power": power_kva.imag, "grid_voltage": 1207 / 3 / 398.4}
    for name, phases in [("phase_voltage", voltages), ("phase_current", currents)]:
        expected |= {f"{name}_{number}": rms for number, (rms, _) in enumerate(phases, 1)}
    assert readings.pop("frequency") == pytest.approx(frequency_hz, abs=0.002)
    assert readings == pytest.approx(expected, rel=2e-4)
    # The capture lacks the two GOOSE publishers.
    assert result["error_count"] == 2


def test_each_of_many_loops_reads_its_own_stream_of_a_real_time_publisher(site: Site) -> None:
    loop_count = 10
    site.create_configuration("--period-us=20000", "--controller=droop", f"--loop-count={loop_count}", has_pairs=False)
    for name in site.node_names:
        site.add_node_setting(name, 'polling = "sleep"')
        site.start_node(name)
    site.start_program("meters", EQUIPMENT, sys.executable, "-c", METER_PROGRAM, PROCESS_INTERFACE, str(loop_count))
    for index in range(loop_count):
        wait_for_status(site, rf"site0/{index} +\w+ +{120 * index}(\.0*)? kW")


def test_a_missing_capability_a_missing_interface_and_other_equipment_are_named(site: Site) -> None:
    configure_site(site)
    for name in ["sensor0", "actuator0"]:
        command = ["setpriv", "--bounding-set=-net_raw", site.program, name[:-1], name]
        assert "needs the capability CAP_NET_RAW" in site.run_program(name, *command, expected_status=2)
    site.start_equipment()
    wait_until(lambda: "kW" in site.read_log(EQUIPMENT), lambda: site.read_log(EQUIPMENT))
    site.replace_text("02-00-00-03-00-00", "02-00-00-03-00-07")
    report = site.run_command("check-iec61850", "sensor0", host="sensor0", expected_status=1)
    assert 'nothing is heard from it; found { source = "02-00-00-03-00-00"' in report
    site.replace_text(f'interface = "{PROCESS_INTERFACE}"', 'interface = "absent0"')
    report = site.run_command("sensor", "sensor0", host="sensor0", expected_status=None)
    assert "cannot use the interface absent0: No such device" in report
