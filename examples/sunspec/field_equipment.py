"""A battery inverter for the tests, with the behaviour that the SunSpec models allow but server.py does not have.

It serves Modbus TCP itself, so that it can also misbehave on a connection. The initial registers are server.py's.
"""

import asyncio
import functools
import math
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from server import Equipment

BASE_ADDRESS = 40000
CONNECT, DISCONNECT = 1, 2
DISCONNECTED, INITIALIZING, CONNECTED = 1, 2, 3
ILLEGAL_VALUE, BUSY, BRIDGE_TIMEOUT = 3, 6, 11
READ_FUNCTION = 3
# WSet counts 10 W, and 701.W counts 100 W.
SETPOINT_COUNTS_PER_KW, METER_COUNTS_PER_KW = 100, 10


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


class FieldEquipment:
    """The inverter stays on the grid while the battery is disconnected. Call the methods on the server's event loop."""

    def __init__(self) -> None:
        self.layout = create_layout()
        self.clients = list[asyncio.StreamWriter]()
        self.powers_kw, self.writes = [0.0], list[tuple[str, int]]()
        self.write_delay_s = self.precharge_s = self.quiet_time_s = 0.0
        self.connection_count_max = 2
        # Maps a written WSet to the stored one.
        self.limit_setpoint: Callable[[int], int] = lambda integer: integer
        # Maps the enabled setpoint to the delivered power, both in kW.
        self.compute_power_kw: Callable[[float], float] = lambda setpoint_kw: setpoint_kw
        # Takes the point and the integer of a write, or ("", 0) for a read.
        self.find_exception: Callable[[str, int], int | None] = lambda _name, _integer: None
        # Bytes of `registers` that read as 0.
        self.zeroed_ranges = list[slice]()
        self.meter_gain = 1.0
        self.restart_firmware()

    def restart_firmware(self) -> None:
        """Loses every setting, and connects the battery."""
        self.registers = bytearray(self.layout.registers)
        self.revert_deadlines = dict[str, float]()
        self.precharged_at = 0.0

    def get_integer(self, name: str) -> int:
        return int.from_bytes(self.registers[self.layout.points[name]], "big", signed=True)

    def set_integer(self, name: str, integer: int) -> None:
        extent = self.layout.points[name]
        size = extent.stop - extent.start
        self.registers[extent] = (integer % 256**size).to_bytes(size, "big")

    def close_connections(self) -> None:
        for client in self.clients:
            client.close()

    def advance_time(self) -> None:
        now = time.monotonic()
        for prefix, deadline in self.revert_deadlines.items():
            self.set_integer(f"{prefix}RvrtRem", max(0, math.ceil(deadline - now)))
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
        self.powers_kw.append(power_kw)

    def apply_write(self, name: str, integer: int) -> None:
        self.set_integer(name, self.limit_setpoint(integer) if name == "704.WSet" else integer)
        if (name, integer) == ("802.SetOp", CONNECT) and self.get_integer("802.State") == DISCONNECTED:
            self.set_integer("802.State", INITIALIZING)
            self.precharged_at = time.monotonic() + self.precharge_s
        # Only the enable flag restarts the revert timer.
        if name in ["704.WSetEna", "704.VarSetEna"]:
            prefix = name.removesuffix("Ena")
            self.revert_deadlines[prefix] = time.monotonic() + self.get_integer(f"{prefix}RvrtTms")

    def answer_request(self, request: bytes) -> bytes:
        self.advance_time()
        function, address, count = struct.unpack_from(">BHH", request)
        extent = slice(2 * (address - BASE_ADDRESS), 2 * (address + count - BASE_ADDRESS))
        is_read = function == READ_FUNCTION
        name = "" if is_read else next(name for name, other in self.layout.points.items() if other == extent)
        integer = int.from_bytes(request[6:], "big", signed=True)
        if exception := self.find_exception(name, integer):
            return bytes([function | 0x80, exception])
        if is_read:
            image = self.registers.copy()
            for zeroed in self.zeroed_ranges:
                image[zeroed] = bytes(zeroed.stop - zeroed.start)
            return bytes([function, 2 * count]) + image[extent]
        self.writes.append((name, integer))
        asyncio.get_running_loop().call_later(self.write_delay_s, self.apply_write, name, integer)
        return request[:5]

    async def serve_client(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.clients.append(writer)
        quiet_until = time.monotonic() + self.quiet_time_s
        with suppress(OSError, asyncio.IncompleteReadError):
            while self.clients.index(writer) < self.connection_count_max:
                transaction, protocol, length, unit = struct.unpack(">HHHB", await reader.readexactly(7))
                request = await reader.readexactly(length - 1)
                if time.monotonic() >= quiet_until:
                    response = self.answer_request(request)
                    writer.write(struct.pack(">HHHB", transaction, protocol, len(response) + 1, unit) + response)
        self.clients.remove(writer)
        writer.close()
