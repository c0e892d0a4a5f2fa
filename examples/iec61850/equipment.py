"""Simulates the merging unit, the inverter and the battery of each loop that `quorumloop init --iec61850` has written.

It follows the GOOSE setpoints, and prints the first loop's power. A line such as `emergency_stop=1` on its input sets
that field of `Conditions`. All frames are encoded and decoded by open61850.
"""

import argparse
import dataclasses
import math
import os
import socket
import sys
import threading
import time
import tomllib
from collections.abc import Sequence
from typing import Any

from open61850 import goose
from open61850.data import BitStringData, BoolData, FloatData, IECData, IntData
from open61850.goose_publisher import GooseControl, GoosePublisher
from open61850.sv_publisher import SvStream, build_template, render_frame, three_phase

ETHERTYPE_GOOSE = 0x88B8
SOL_PACKET, PACKET_ADD_MEMBERSHIP, PACKET_MR_ALLMULTI = 263, 1, 2
SAMPLES_PER_FRAME = 4
PLANT_INTERVAL_S, TIME_CONSTANT_S = 0.004, 0.02
# The voltage's angle leads the grid's by this reactance times the active power.
REACTANCE_PU, RATED_POWER_KW = 0.1, 2500
RUN_MODE, OPENING_MODE, TRIP_MODES = 1, 3, [3, 4]
OFF, ON = 1, 2


@dataclasses.dataclass
class Conditions:
    frequency_offset_hz: float = 0
    voltage_pu: float = 1
    emergency_stop: float = 0
    battery_alarms: float = 0
    # The 16 bits of the inverter's and of the samples' quality.
    inverter_quality: float = 0
    sample_quality: float = 0
    smp_synch: float = 2
    # Every frame with this number modulo 100 is lost.
    lost_frame_number: float = -1


class Inverter:
    """Follows the setpoints of one or two actuator nodes, by the rule of the crate `quorumloop-arbiter`."""

    def __init__(self) -> None:
        self.power_kw, self.reactive_power_kvar, self.is_closed = 0.0, 0.0, True
        self.setpoints = [0.0, 0.0, 0.0]
        self.applied_period, self.known_period, self.expires_at = 0, 0, 0.0

    def take_message(self, message: goose.GoosePDU) -> None:
        members: list[Any] = message.all_data[::2]
        high, low, is_miss, applied_high, applied_low, *setpoints = [member.value for member in members]
        period, applied_period = high << 31 | low, applied_high << 31 | applied_low
        if applied_period < self.known_period or not is_miss and period <= self.applied_period:
            return
        if not is_miss:
            self.applied_period = period
        elif self.setpoints[2] in TRIP_MODES and setpoints[2] not in TRIP_MODES:
            setpoints[2] = self.setpoints[2]
        self.setpoints, self.known_period = setpoints[:3], applied_period
        self.expires_at = time.monotonic() + message.time_allowed_to_live / 1000

    def advance_time(self, duration_s: float) -> None:
        power_kw, reactive_power_kvar, mode = self.setpoints
        self.is_closed = mode == RUN_MODE or self.is_closed and mode != OPENING_MODE
        gain = float(mode == RUN_MODE and time.monotonic() < self.expires_at)
        share = 1 - math.exp(-duration_s / TIME_CONSTANT_S)
        self.power_kw += share * (gain * power_kw - self.power_kw)
        self.reactive_power_kvar += share * (gain * reactive_power_kvar - self.reactive_power_kvar)


def convert_address(publisher: dict[str, Any]) -> str:
    return str(publisher["source"]).replace("-", ":")


class LoopEquipment:
    def __init__(self, table: dict[str, Any], loop_name: str, connection: socket.socket) -> None:
        self.inverter, self.connection = Inverter(), connection
        self.meter_table = table["sampled_values"][0]
        meter, self.rate = self.meter_table["publishers"][loop_name], self.meter_table["samples_per_second"]
        self.stream = SvStream(
            meter["id"], meter["app_id"], "01:0c:cd:04:00:01", convert_address(meter), [], meter["conf_rev"], vlan_id=0
        )
        self.publishers = [
            GoosePublisher("", self.create_control(source["publishers"][loop_name]), values, send=self.send_frame)
            for source, values in zip(table["goose"], self.list_data_sets(Conditions()), strict=False)
        ]
        self.stream.smp_synch = -1
        self.update_outputs(Conditions(), 0)
        for publisher in self.publishers:
            publisher.start()

    @staticmethod
    def create_control(publisher: dict[str, Any]) -> GooseControl:
        data_set, source = publisher["id"].replace("$GO$", "$"), convert_address(publisher)
        return GooseControl(
            publisher["id"], data_set, publisher["app_id"], "01:0c:cd:01:01:ff", source, conf_rev=publisher["conf_rev"]
        )

    def send_frame(self, frame: bytes) -> None:
        try:
            self.connection.send(frame)
        except OSError:
            # The link is down.
            return

    def list_data_sets(self, conditions: Conditions) -> list[list[IECData]]:
        def add_qualities(values: Sequence[IECData], quality: float) -> list[IECData]:
            return [member for value in values for member in [value, BitStringData(int(quality).to_bytes(2), 3)]]

        position = BitStringData(bytes([(ON if self.inverter.is_closed else OFF) << 6]), 6)
        inverter_values: list[IECData] = [position, position, BoolData(bool(conditions.emergency_stop)), FloatData(36)]
        battery_values = [FloatData(value) for value in [1340, 3.21, 3.23, 50, 2200, 2200, 26, 28, 5, 20]]
        return [
            add_qualities(inverter_values, conditions.inverter_quality),
            add_qualities([IntData(int(conditions.battery_alarms)), *battery_values], 0),
        ]

    def update_outputs(self, conditions: Conditions, duration_s: float) -> None:
        self.inverter.advance_time(duration_s)
        for publisher, values in zip(self.publishers, self.list_data_sets(conditions), strict=False):
            if values != publisher.values:
                publisher.publish(values, send_now=True)
        voltage_v = conditions.voltage_pu * self.meter_table["nominal_phase_voltage_v"]
        power_va = 1000 * complex(self.inverter.power_kw, self.inverter.reactive_power_kvar)
        waves = three_phase(
            i_peak=math.sqrt(2) * abs(power_va) / (3 * voltage_v) if voltage_v > 0 else 0,
            v_peak=math.sqrt(2) * voltage_v,
            freq_hz=self.meter_table["nominal_frequency_hz"] + conditions.frequency_offset_hz,
            i_lag_deg=math.degrees(math.atan2(power_va.imag, power_va.real)),
            layout="4I4U",
        )
        quality = int(conditions.sample_quality)
        lead_deg = math.degrees(REACTANCE_PU * self.inverter.power_kw / RATED_POWER_KW)
        self.stream.waves = [
            dataclasses.replace(wave, phase_deg=wave.phase_deg + lead_deg, quality=quality) for wave in waves
        ]
        if self.stream.smp_synch != conditions.smp_synch:
            self.stream.smp_synch = int(conditions.smp_synch)
            self.template = build_template(self.stream, SAMPLES_PER_FRAME, self.rate)

    def send_samples(self, frame_number: int) -> None:
        second, sample_count = divmod(frame_number * SAMPLES_PER_FRAME, self.rate)
        self.send_frame(render_frame(self.template, self.stream, second, sample_count, self.rate))


def read_conditions(conditions: Conditions) -> None:
    names = [field.name for field in dataclasses.fields(conditions)]
    for line in sys.stdin:
        name, _, value = line.strip().partition("=")
        try:
            setattr(conditions, names[names.index(name)], float(value))
        except ValueError:
            print(f"Expected NAME=NUMBER with one of: {', '.join(names)}", file=sys.stderr)


def receive_setpoints(connection: socket.socket, inverters: dict[int, Inverter]) -> None:
    while True:
        try:
            decoded = goose.decode_goose_frame(connection.recv(2048, socket.MSG_DONTWAIT))
        except goose.GooseDecodeError:
            continue
        except OSError:
            return
        if decoded and decoded[0].app_id in inverters and not decoded[1].simulation:
            inverters[decoded[0].app_id].take_message(decoded[1])


def run_equipment(sites: list[dict[str, Any]], interface: str) -> None:
    connection = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    connection.bind((interface, ETHERTYPE_GOOSE))
    index = socket.if_nametoindex(interface)
    membership = index.to_bytes(4, sys.byteorder) + PACKET_MR_ALLMULTI.to_bytes(2, sys.byteorder) + bytes(10)
    connection.setsockopt(SOL_PACKET, PACKET_ADD_MEMBERSHIP, membership)
    conditions, loops, inverters = Conditions(), list[LoopEquipment](), dict[int, Inverter]()
    for table in [site["iec61850"] for site in sites if "iec61850" in site]:
        for loop_name, output in table["output"]["loops"].items():
            loops.append(LoopEquipment(table, loop_name, connection))
            inverters |= dict.fromkeys(output["app_ids"], loops[-1].inverter)
    if not (sys.stdin.isatty() and os.tcgetpgrp(0) != os.getpgrp()):
        threading.Thread(target=read_conditions, args=[conditions], daemon=True).start()
    frame_rate = loops[0].rate // SAMPLES_PER_FRAME
    frame_number, updated_at = int(time.time() * frame_rate), time.monotonic()
    while True:
        frame_number += 1
        time.sleep(max(0, (frame_number + 1) / frame_rate - time.time()))
        receive_setpoints(connection, inverters)
        if (elapsed_s := time.monotonic() - updated_at) >= PLANT_INTERVAL_S:
            updated_at += elapsed_s
            for loop in loops:
                loop.update_outputs(conditions, elapsed_s)
        for loop in loops if frame_number % 100 != conditions.lost_frame_number else []:
            loop.send_samples(frame_number)
        if frame_number % (frame_rate // 2) == 0:
            inverter = loops[0].inverter
            powers = f"{inverter.power_kw:z.0f} kW, {inverter.reactive_power_kvar:z.0f} kvar"
            print(f"{powers}, mode {inverter.setpoints[2]:.0f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="a network interface that reaches no real equipment")
    parser.add_argument("--config", default=os.environ.get("QUORUMLOOP_CONFIG", "quorumloop.toml"))
    arguments = parser.parse_args()
    with open(arguments.config, "rb") as file:
        run_equipment(tomllib.load(file)["site"], arguments.interface)


if __name__ == "__main__":
    main()
