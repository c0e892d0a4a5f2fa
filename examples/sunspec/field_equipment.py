"""A battery inverter for the tests, with the behaviour that the SunSpec models allow but server.py does not have.

It serves Modbus TCP itself, so that it can also misbehave on a connection. The initial registers are server.py's.
"""

import asyncio
import bisect
import functools
import itertools
import math
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from deployment import STALL_MONITOR
from server import Equipment

BASE_ADDRESS = 40000
CONNECT, DISCONNECT = 1, 2
DISCONNECTED, INITIALIZING, CONNECTED = 1, 2, 3
ILLEGAL_ADDRESS, ILLEGAL_VALUE, BUSY, BRIDGE_TIMEOUT = 2, 3, 6, 11
READ_FUNCTION = 3
# WSet counts 10 W, and 701.W counts 100 W.
SETPOINT_COUNTS_PER_KW, METER_COUNTS_PER_KW = 100, 10
DISPATCH_RAMP_KW_PER_S = 250
# Host stalls of STALL_MIN_S in total can interrupt the power within STALL_EFFECT_S.
STALL_MIN_S, STALL_EFFECT_S = 0.05, 2.5
SERIAL_NUMBERS = itertools.count(1000)


class Layout(NamedTuple):
    registers: bytes
    # Each point's and each model's bytes in `registers`.
    points: dict[str, slice]
    models: dict[int, slice]


@functools.cache
def create_layout() -> Layout:
    registers, points, models = b"SunS", dict[str, slice](), dict[int, slice]()
    for model_id, model in Equipment().models.items():
        start, registers = len(registers), registers + model.get_mb()
        models[model_id] = slice(start, len(registers))
        for name, point in model.points.items():
            points[f"{model_id}.{name}"] = slice(start + 2 * point.offset, start + 2 * (point.offset + point.len))
    return Layout(registers + b"\xff\xff\0\0", points, models)


def store_integer(registers: bytearray, extent: slice, integer: int) -> None:
    size = extent.stop - extent.start
    registers[extent] = (integer % 256**size).to_bytes(size, "big")


class FieldEquipment:
    """The inverter stays on the grid while the battery is disconnected. Call the methods on the server's event loop."""

    def __init__(self) -> None:
        self.layout = create_layout()
        self.serial_number = str(next(SERIAL_NUMBERS))
        self.clients = list[asyncio.StreamWriter]()
        self.powers_kw, self.writes = [0.0], list[tuple[str, int]]()
        # The monotonic time of each element of `powers_kw`.
        self.power_times = [time.monotonic()]
        self.write_delay_s = self.precharge_s = self.quiet_time_s = 0.0
        self.connection_count_max, self.read_count_max = 2, 125
        # Converts the remaining seconds to RvrtRem.
        self.round_remainder: Callable[[float], int] = math.ceil
        self.idle_timeout_s: float | None = None
        # Maps a written WSet to the stored one.
        self.limit_setpoint: Callable[[int], int] = lambda integer: integer
        # Maps the enabled setpoint to the delivered power, both in kW.
        self.compute_power_kw: Callable[[float], float] = lambda setpoint_kw: setpoint_kw
        # Takes the point and the integer of a write, or ("", 0) for a read.
        self.find_exception: Callable[[str, int], int | None] = lambda _name, _integer: None
        # Bytes of `registers` that read as 0.
        self.zeroed_ranges = list[slice]()
        self.meter_gain = 1.0
        # Points that read as another integer than they hold.
        self.read_overrides = dict[str, int]()
        # By model id. A request with an infinite delay is ignored.
        self.model_delays_s, self.model_exceptions = dict[int, float](), dict[int, int]()
        # How often model 802, the last one, is listed.
        self.battery_count = 1
        # Takes the model id of each request, and the point of a write or "".
        self.observe_request: Callable[[int, str], None] = lambda _model_id, _name: None
        self.restart_firmware()

    def restart_firmware(self) -> None:
        """Loses every setting, and connects the battery."""
        self.registers = bytearray(self.layout.registers)
        self.set_serial_number(self.serial_number)
        self.revert_deadlines = dict[str, float]()
        self.precharged_at = 0.0

    def get_integer(self, name: str) -> int:
        return int.from_bytes(self.registers[self.layout.points[name]], "big", signed=True)

    def set_integer(self, name: str, integer: int) -> None:
        store_integer(self.registers, self.layout.points[name], integer)

    def set_serial_number(self, text: str) -> None:
        self.registers[self.layout.points["1.SN"]] = text.encode().ljust(32, b"\0")

    def implement_power_limit(self) -> None:
        """704.WMaxLimPct counts 0.01%."""
        for suffix in ["", "Ena", "Rvrt", "EnaRvrt", "RvrtTms", "_SF"]:
            self.set_integer(f"704.WMaxLimPct{suffix}", -2 if suffix == "_SF" else 0)

    def close_connections(self) -> None:
        for client in self.clients:
            client.close()

    def advance_time(self) -> None:
        now = time.monotonic()
        for prefix, deadline in self.revert_deadlines.items():
            self.set_integer(f"{prefix}RvrtRem", max(0, self.round_remainder(deadline - now)))
            if now >= deadline:
                self.set_integer(prefix, self.get_integer(f"{prefix}Rvrt"))
        if self.get_integer("802.SetOp") == DISCONNECT:
            self.set_integer("802.State", DISCONNECTED)
        elif self.get_integer("802.State") == INITIALIZING and now >= self.precharged_at:
            self.set_integer("802.State", CONNECTED)
        is_enabled = self.get_integer("704.WSetEna") == self.get_integer("704.WSetMod") == 1
        is_active = is_enabled and self.get_integer("802.State") == CONNECTED
        power_kw = self.compute_power_kw(self.get_integer("704.WSet") / SETPOINT_COUNTS_PER_KW if is_active else 0)
        self.set_integer("701.W", round(power_kw * self.meter_gain * METER_COUNTS_PER_KW))
        self.set_integer("802.Hb", int(now) % 60000)
        self.power_times.append(now)
        self.powers_kw.append(power_kw)

    def measure_recent_stall_s(self, index: int) -> float:
        """Returns for how long the host stalled just before `powers_kw[index]`, or 0 if that is below STALL_MIN_S."""
        stall_s = STALL_MONITOR.measure_stall_s(self.power_times[index] - STALL_EFFECT_S, self.power_times[index])
        return stall_s if stall_s >= STALL_MIN_S else 0

    def compute_step_max_kw(self, first_index: int) -> float:
        """Returns the largest rise of `powers_kw` from `first_index` on.

        The ramp continues during a host stall, and after a short interruption the controller returns to its previous
        power at once. A rise that follows a measured stall therefore counts from the recent maximum plus that ramp.
        """

        def compute_step_kw(index: int) -> float:
            before_kw, after_kw = self.powers_kw[index - 1 : index + 1]
            if after_kw > before_kw and (stall_s := self.measure_recent_stall_s(index)):
                start_time = self.power_times[index - 1] - STALL_EFFECT_S
                start_index = bisect.bisect_left(self.power_times, start_time, first_index)
                before_kw = max(self.powers_kw[start_index:index]) + DISPATCH_RAMP_KW_PER_S * stall_s
            return after_kw - before_kw

        return max(map(compute_step_kw, range(first_index + 1, len(self.powers_kw))))

    def apply_write(self, name: str, integer: int) -> None:
        self.set_integer(name, self.limit_setpoint(integer) if name == "704.WSet" else integer)
        if (name, integer) == ("802.SetOp", CONNECT) and self.get_integer("802.State") == DISCONNECTED:
            self.set_integer("802.State", INITIALIZING)
            self.set_integer("701.ConnSt", 1)
            self.precharged_at = time.monotonic() + self.precharge_s
        prefix = name.removesuffix("Ena")
        if prefix in ["704.WSet", "704.VarSet"] and (timeout_s := self.get_integer(f"{prefix}RvrtTms")):
            self.revert_deadlines[prefix] = time.monotonic() + timeout_s

    def create_image(self) -> bytearray:
        """Returns the bytes from which a read is answered."""
        image, battery = self.registers.copy(), self.layout.models[802]
        for zeroed in self.zeroed_ranges:
            image[zeroed] = bytes(zeroed.stop - zeroed.start)
        for name, integer in self.read_overrides.items():
            store_integer(image, self.layout.points[name], integer)
        image[battery] = image[battery] * self.battery_count
        return image

    async def answer_request(self, request: bytes) -> bytes | None:
        self.advance_time()
        function, address, count = struct.unpack_from(">BHH", request)
        extent = slice(2 * (address - BASE_ADDRESS), 2 * (address + count - BASE_ADDRESS))
        is_read = function == READ_FUNCTION
        name = "" if is_read else next(name for name, other in self.layout.points.items() if other == extent)
        integer = int.from_bytes(request[6:], "big", signed=True)
        model_id = next(
            (key for key, other in self.layout.models.items() if other.start <= extent.start < other.stop), 0
        )
        self.observe_request(model_id, name)
        if delay_s := self.model_delays_s.get(model_id):
            if delay_s == math.inf:
                return None
            await asyncio.sleep(delay_s)
        image = self.create_image()
        exception = self.model_exceptions.get(model_id)
        if (
            exception := ILLEGAL_ADDRESS
            if extent.stop > len(image) or count > self.read_count_max
            else exception or self.find_exception(name, integer)
        ):
            return bytes([function | 0x80, exception])
        if is_read:
            return bytes([function, 2 * count]) + image[extent]
        self.writes.append((name, integer))
        asyncio.get_running_loop().call_later(self.write_delay_s, self.apply_write, name, integer)
        return request[:5]

    async def serve_client(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.clients.append(writer)
        quiet_until = time.monotonic() + self.quiet_time_s
        with suppress(OSError, asyncio.IncompleteReadError):
            while self.clients.index(writer) < self.connection_count_max:
                header = await asyncio.wait_for(reader.readexactly(7), self.idle_timeout_s)
                transaction, protocol, length, unit = struct.unpack(">HHHB", header)
                request = await reader.readexactly(length - 1)
                if writer.is_closing():
                    break
                if time.monotonic() >= quiet_until and (response := await self.answer_request(request)):
                    writer.write(struct.pack(">HHHB", transaction, protocol, len(response) + 1, unit) + response)
        self.clients.remove(writer)
        writer.close()
