"""The devices against running replicas. Build those first: cargo build -p tank -p stdio-devices"""

import json
import os
import queue
import re
import signal
import struct
import subprocess
import sys
import threading
import time
from collections import namedtuple
from collections.abc import Callable
from pathlib import Path
from unittest.mock import Mock

import pytest
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import timeline
import wire
from actuator import Actuator

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
BINARY_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", EXAMPLE_DIRECTORY.parents[1] / "target")).resolve() / "debug"
TANK, STDIO_DEVICES = BINARY_DIRECTORY / "tank", BINARY_DIRECTORY / "stdio-devices"
TIMEOUT_S = 60

HOUR_NS = 3600 * 10**9

Output = namedtuple("Output", "outcome loop_id period valve")


class Cluster:
    def __init__(self, directory):
        self.directory, self.processes, self.lines, self.last_periods = directory, [], queue.Queue(), {}
        self.environment = {**os.environ, "QUORUMLOOP_CONFIG": "quorumloop.toml"}

    def run_tank(self, *arguments):
        subprocess.run([TANK, *arguments], cwd=self.directory, env=self.environment, check=True, timeout=TIMEOUT_S)

    def start_process(self, *command, **options):
        self.processes.append(subprocess.Popen(command, cwd=self.directory, env=self.environment, text=True, **options))
        return self.processes[-1]

    def start_replicas(self, loop_count):
        # A loopback address of its own keeps the default ports free of other tests.
        host = "127.{}.{}.{}".format(*(os.getpid() | 128 << 16).to_bytes(3, "big"))
        hosts = ["--replicas", ",".join([host] * 4), "--site", f"{host},{host}"]
        self.run_tank("init", "--period-us=50000", "--delay-bound-us=6000", f"--loop-count={loop_count}", *hosts)
        # The devices must work without the sensor delay that `init` gives a site of over 50 loops.
        path = self.directory / "quorumloop.toml"
        text = re.sub(r"(?m)^sensor_delay_us = .*$", "sensor_delay_us = 0", path.read_text())
        # By default each node polls on 3 cores, as if it had a host of its own.
        path.write_text(text.replace("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress"))
        return [self.start_process(TANK, "replica", f"replica{index}") for index in range(4)]

    def start_actuator(self, *command):
        process = self.start_process(*command, stdout=subprocess.PIPE)
        threading.Thread(target=lambda: [self.lines.put(line) for line in process.stdout], daemon=True).start()
        return process

    def wait_until(self, loop_id, is_expected, period_count=10):
        """Reads outputs until consecutive ones of a loop are as expected, and checks every output's safety.

        A stalling host causes misses, so an unexpected miss only cancels 2 matches instead of restarting the count.
        """
        deadline, match_count = time.monotonic() + TIMEOUT_S, 0
        while match_count < period_count:
            outcome, *numbers, valve = self.lines.get(timeout=TIMEOUT_S).split()
            output = Output(outcome, *map(int, numbers), float(valve))
            assert time.monotonic() < deadline, output
            assert output.period > self.last_periods.get(output.loop_id, 0), output
            assert output.valve == 0 or (output.outcome == "applied" and 0 < output.valve <= 1), output
            self.last_periods[output.loop_id] = output.period
            if output.loop_id != loop_id:
                continue
            if is_expected(output):
                match_count += 1
            else:
                match_count = max(0, match_count - 2) if output.outcome == "missed" else 0


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    for process in cluster.processes:
        process.kill()
        process.wait()


def test_python_devices_close_the_loop_and_signal_misses(cluster):
    # The outputs of 64 loops need 2 datagrams, so each has a Merkle path.
    replicas = cluster.start_replicas(loop_count=64)
    cluster.start_process(sys.executable, EXAMPLE_DIRECTORY / "sensor.py", "quorumloop.toml")
    cluster.start_actuator(sys.executable, EXAMPLE_DIRECTORY / "actuator.py", "quorumloop.toml")
    # The level settles at 4 m times the valve's opening.
    for loop_id in [0, 63]:
        cluster.wait_until(loop_id, lambda output: abs(output.valve - 0.5) < 0.02)

    replicas[0].kill()
    cluster.run_tank("dispatch", "--loop=63", "level_m=3")
    cluster.wait_until(63, lambda output: abs(output.valve - 0.75) < 0.02)
    cluster.wait_until(0, lambda output: abs(output.valve - 0.5) < 0.02)

    replicas[1].kill()
    cluster.wait_until(63, lambda output: output.outcome == "missed", period_count=20)


def test_the_devices_follow_the_replicas_and_a_restarted_one(cluster):
    replicas = cluster.start_replicas(loop_count=1)
    cluster.start_process(sys.executable, EXAMPLE_DIRECTORY / "sensor.py", "quorumloop.toml")
    cluster.start_actuator(sys.executable, EXAMPLE_DIRECTORY / "actuator.py", "quorumloop.toml")
    cluster.wait_until(0, lambda output: output.valve > 0)
    assert abs(cluster.last_periods[0] * 50_000_000 - time.time_ns()) < HOUR_NS // 60

    # From here on the loop needs the votes of a process that has to learn the timeline.
    replicas[0].kill()
    replicas[0].wait()
    cluster.start_process(TANK, "replica", "replica0")
    cluster.wait_until(0, lambda output: output.valve > 0, period_count=40)
    replicas[1].kill()
    cluster.wait_until(0, lambda output: output.valve > 0)
    cluster.run_tank("dispatch", "--loop=0", "level_m=3")
    cluster.wait_until(0, lambda output: abs(output.valve - 0.75) < 0.02)


def test_an_actuator_counts_votes_only_after_3_answers_to_its_own_requests():
    earlier, follower = (timeline.Timeline(50_000_000, 6_000_000, is_actuator=True) for _ in range(2))
    old_token, token = earlier.take_request().token, follower.take_request().token
    for replica_id, answer_token in [(2, token), (3, token), (4, old_token)]:
        follower.store_message(replica_id, wire.ClockMessage(HOUR_NS, answer_token, 0, 7))
    assert not follower.check_voter(2, 7)
    follower.store_message(4, wire.ClockMessage(HOUR_NS, token, 0, 7))
    follower.store_message(5, wire.ClockMessage(2 * HOUR_NS, token, 0, 7))
    assert [follower.check_voter(*voter) for voter in [(2, 7), (2, 8), (5, 7)]] == [True, False, False]
    assert HOUR_NS <= follower.read_time() < HOUR_NS + 10**10


def test_the_python_actuator_sends_no_feedback_before_its_first_application() -> None:
    node = Mock(period_ns=50_000_000, delay_bound_ns=6_000_000, loop_ids=range(2))
    actuator = Actuator(node)
    actuator.applied_periods[1] = 7
    samples = [wire.Sample(loop_id, 8, 0, (0.0,)) for loop_id in node.loop_ids]
    actuator.send_feedback(samples)
    assert node.send_samples.call_args.args[-1] == samples[1:]


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGHUP])
def test_a_simulated_sensor_does_not_drive_the_python_actuator_which_stops_safely(cluster, stop_signal):
    cluster.start_replicas(loop_count=1)
    simulated_sensor = cluster.start_process(TANK, "sensor", "sensor0")
    actuator = cluster.start_actuator(sys.executable, EXAMPLE_DIRECTORY / "actuator.py", "quorumloop.toml")
    # The simulated tank is empty, so its readings would open the valve.
    cluster.wait_until(0, lambda output: (output.outcome, output.valve) == ("applied", 0), period_count=20)

    simulated_sensor.kill()
    simulated_sensor.wait()
    cluster.start_process(sys.executable, EXAMPLE_DIRECTORY / "sensor.py", "quorumloop.toml")
    cluster.wait_until(0, lambda output: output.valve > 0)
    actuator.send_signal(stop_signal)
    assert actuator.wait(TIMEOUT_S) == 0
    cluster.wait_until(0, lambda output: (output.outcome, output.valve) == ("missed", 0), period_count=1)


def test_the_rust_devices_pass_readings_in_and_setpoints_out(cluster):
    cluster.start_replicas(loop_count=1)
    sensor = cluster.start_process(STDIO_DEVICES, "sensor", "sensor0", stdin=subprocess.PIPE)
    cluster.start_actuator(STDIO_DEVICES, "actuator", "actuator0")

    def report_empty_tank(output):
        print("0 0.0", file=sensor.stdin, flush=True)
        return output.valve == 1

    cluster.wait_until(0, report_empty_tank)
    # Without readings, the controller closes the valve.
    cluster.wait_until(0, lambda output: (output.outcome, output.valve) == ("applied", 0))


def test_a_rust_device_gets_its_settings_and_reports_errors(cluster):
    cluster.start_replicas(loop_count=1)
    cluster.start_actuator(STDIO_DEVICES, "actuator", "actuator0")
    # The nodes read the file before it changes.
    cluster.wait_until(0, lambda output: output.outcome == "applied", period_count=1)
    path = cluster.directory / "quorumloop.toml"
    text = path.read_text()

    def run_program(*command):
        options = {"cwd": cluster.directory, "env": cluster.environment, "timeout": TIMEOUT_S}
        return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, **options)

    path.write_text(text + "[site.sensor.device]\ngian = 0\n")
    for program, cause in [(STDIO_DEVICES, "unknown field `gian`"), (TANK, "has only the simulated plant")]:
        result = run_program(program, "sensor", "sensor0")
        assert result.returncode == 2 and cause in result.stderr, result

    path.write_text(text + "[site.sensor.device]\ngain = 0\n")
    sensor = cluster.start_process(STDIO_DEVICES, "sensor", "sensor0", stdin=subprocess.PIPE)

    def wait_for_status(line: str, expected_valve: float, is_expected: Callable[[], bool]) -> None:
        def check_status(output: Output) -> bool:
            print(line, file=sensor.stdin, flush=True)
            # `status` can take longer than a period, so it runs only for the newest output.
            is_candidate = output.valve == expected_valve and cluster.lines.empty()
            return is_candidate and is_expected()

        cluster.wait_until(0, check_status, period_count=1)

    def has_recovered() -> bool:
        """The summary "Healthy" also depends on missed deadlines."""
        status = json.loads(run_program(TANK, "status", "--json").stdout)
        are_ready = all(node["state"] in ["running", "voting"] and not node["warnings"] for node in status["nodes"])
        return are_ready and status["sites"][0]["controlled_loop_count"] == 1 and not status["sites"][0]["alarms"]

    alarm = 'device failed on loop 0: the reading "full" is not a number'
    wait_for_status("0 full", 0, lambda: alarm in run_program(TANK, "status").stdout)
    # Without the gain, this level would close the valve. The replicas need no restart for the sensor node's table.
    wait_for_status("0 4.0", 1, has_recovered)


def test_a_datagram_matches_the_documented_example_and_cannot_be_altered():
    keys = {
        0: "0e700498abc84ad9b24ddacfb3e03943fe3dc6c1f5bcb95a5ac91d76afd9267d",
        2: "8d3cdcbacaa235d3bb925f62a0ca7887cd1b9938d25f6a6dd2b04f0a1ed94917",
    }
    channels = [("channel", 0, "applied", "kW", 0), ("channel", 1, "voltage", "pu"), ("channel", 1, "frequency", "Hz")]
    interface_hash = wire.compute_interface_hash([("site", "east", 5, 2000000), *channels, ("setpoint", "power", "kW")])
    sender = wire.Link(b"\3" * 16, 0, 0, b"\1" * 32, 2, bytes.fromhex(keys[2]), interface_hash)
    receiver = wire.Link(b"\3" * 16, 0, 2, b"\2" * 32, 0, bytes.fromhex(keys[0]), interface_hash)
    sender.nonce, sample = 0, wire.Sample(7, 1000, 1, (1.0, 60.0))
    datagram = sender.seal_datagram(wire.FRAMES, 2 * 10**9, *wire.encode_samples([sample]))
    assert datagram[-16:].hex() == "5c4847e11b7e9be9577dc693544252c7"
    assert list(wire.decode_samples(receiver.open_datagram(wire.FRAMES, datagram))) == [sample]
    with pytest.raises(InvalidTag):
        receiver.open_datagram(wire.FRAMES, datagram[:40] + b"\0" + datagram[41:])
    receiver.interface_hash += 1
    with pytest.raises(ValueError, match="interface hash"):
        receiver.open_datagram(wire.FRAMES, datagram)


def test_a_vote_counts_only_for_its_signer_and_its_setpoints():
    key, cluster_id = Ed25519PrivateKey.generate(), bytes(16)
    public_key, statement = (
        key.public_key().public_bytes_raw(),
        struct.pack("<BIQQIHHf", 5, 7, 8, 9, 1 << 31 | 2, 20, 10, 0.5),
    )
    signature = key.sign(b"quorumloop batch 1" + cluster_id + b"\2\0\1" + wire.compute_digest(statement))
    payload = bytes([1, len(statement)]) + statement + b"\1\0" + signature
    assert wire.verify_outputs(payload, cluster_id, 2, public_key) == [
        wire.Vote(7, 8, 9, wire.TripHistory(2, True, (20, 10)), statement[-4:])
    ]
    altered = payload.replace(statement, statement[:-4] + struct.pack("<f", 1.0))
    for invalid_payload, signer_id in [(payload, 3), (altered, 2)]:
        with pytest.raises(InvalidSignature):
            wire.verify_outputs(invalid_payload, cluster_id, signer_id, public_key)


def test_an_untripped_vote_needs_the_last_applied_trip():
    applied = wire.TripHistory(2, True, (20, 10))
    histories = [(1, (10, 0)), (2, (20, 10)), (2, (21, 10)), (3, (30, 20)), (4, (40, 30))]
    results = [wire.TripHistory(count, False, tags).may_follow(applied) for count, tags in histories]
    assert results == [False, True, False, True, False]
    assert wire.TripHistory(1, True, (11, 0)).may_follow(applied)


def test_the_preceding_trip_does_not_replace_the_kept_one() -> None:
    kept = wire.TripHistory(2, True, (20, 10))
    assert kept.select_history(wire.TripHistory(1, True, (10, 0))) == kept
    for count, tags, requires_reset in [(1, (11, 0), True), (2, (21, 10), True), (3, (30, 20), False)]:
        selected = kept.select_history(wire.TripHistory(count, True, tags))
        assert selected == wire.TripHistory(count, True, tags, requires_reset)
        assert wire.TripHistory(count, False, tags).may_follow(selected) != requires_reset
