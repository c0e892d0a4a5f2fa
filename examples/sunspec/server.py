"""A simulated battery inverter with SunSpec models 1, 701, 704 and 802, on Modbus TCP.

pymodbus serves the registers, and pysunspec2 defines and encodes the points.
"""

import argparse
import asyncio
import contextlib
import math
import struct
import time
from collections.abc import Iterable, Sequence
from typing import Any

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2.device import Model  # type: ignore[import-untyped]

MARKER = [0x5375, 0x6E53]
END_MODEL = [0xFFFF, 0]
CONNECT = 1
# The prefix of a control function's points, the mode in which its value is absolute, and the point that measures it.
FUNCTIONS = [("704.WSet", 1, "701.W"), ("704.VarSet", 4, "701.Var")]

# All other points are not implemented. Each scale factor comes before the points that use it.
INITIAL_VALUES: dict[int, dict[str, Any]] = {
    1: {"Mn": "Example", "Md": "Simulated battery", "SN": "1"},
    701: {"V_SF": -1, "Hz_SF": -3, "W_SF": 2, "Var_SF": 2, "Tmp_SF": -1}
    | {"ACType": 2, "St": 1, "InvSt": 3, "ConnSt": 1, "Alrm": 0, "W": 0, "Var": 0, "TmpSnk": 36}
    | {"LNV": 398.4, "VL1": 398.4, "VL2": 398.4, "VL3": 398.4, "Hz": 60},
    704: {"WSet_SF": 1, "VarSet_SF": 1}
    | {
        function + suffix: 0
        for function in ["WSet", "VarSet"]
        for suffix in ["", "Ena", "Mod", "Rvrt", "EnaRvrt", "RvrtTms", "RvrtRem"]
    },
    802: {"SoC_SF": -1, "V_SF": -1, "CellV_SF": -3, "AMax_SF": 0}
    | {"SoC": 50, "V": 1340, "CellVMin": 3.21, "CellVMax": 3.23, "AChaMax": 2200, "ADisChaMax": 2200}
    | {"State": 3, "Evt1": 0, "Hb": 0, "SetOp": CONNECT},
}


def create_model(model_id: int, address: int = 0) -> Any:
    # Model 803 needs the count of its repeating group.
    return Model(model_id, model_addr=address, data={"NStr": 1} if model_id == 803 else None)


class Equipment:
    """The power follows the enabled setpoints at once, while the battery is connected."""

    def __init__(self, model_ids: Iterable[int] = INITIAL_VALUES, base_address: int = 40000) -> None:
        self.base_address, self.models = base_address, dict[int, Any]()
        # By function prefix: the monotonic time at which its revert timer expires.
        self.revert_deadlines: dict[str, float] = {}
        address = base_address + len(MARKER)
        for model_id in model_ids:
            model = self.models[model_id] = create_model(model_id, address)
            model.points["L"].value = len(model.get_mb()) // 2 - 2
            address += model.points["L"].value + 2
            for name, value in INITIAL_VALUES.get(model_id, {}).items():
                self.set_value(f"{model_id}.{name}", value)
        self.register_count = address + len(END_MODEL) - base_address

    def get_point(self, name: str) -> Any:
        model_id, point_name = name.split(".")
        point = self.models[int(model_id)].points[point_name]
        # pysunspec2 would otherwise keep the scale factor that it first read.
        point.sf_value = None
        return point

    def get_value(self, name: str) -> Any:
        """Returns the scaled value, or None if the point is not implemented."""
        return self.get_point(name).cvalue

    def set_value(self, name: str, value: float | str | None) -> None:
        point = self.get_point(name)
        point.set_value(value, computed=value is not None)

    def advance_timer(self, prefix: str, now: float) -> None:
        if prefix not in self.revert_deadlines:
            return
        self.set_value(f"{prefix}RvrtRem", max(0, math.ceil(self.revert_deadlines[prefix] - now)))
        if now >= self.revert_deadlines[prefix]:
            del self.revert_deadlines[prefix]
            self.get_point(prefix).value = self.get_point(f"{prefix}Rvrt").value
            self.set_value(f"{prefix}Ena", self.get_value(f"{prefix}EnaRvrt"))

    def advance_time(self) -> None:
        now, is_connected = time.monotonic(), self.get_value("802.SetOp") == CONNECT
        self.set_value("802.Hb", int(now) % 60000)
        self.set_value("802.State", 3 if is_connected else 1)
        self.set_value("701.ConnSt", int(is_connected))
        for prefix, mode, measurement in FUNCTIONS:
            self.advance_timer(prefix, now)
            is_active = self.get_value(f"{prefix}Ena") == 1 and self.get_value(f"{prefix}Mod") == mode
            self.set_value(measurement, self.get_value(prefix) if is_active and is_connected else 0)

    def write_point(self, name: str, data: bytes) -> ExcCodes | None:
        self.get_point(name).set_mb(data)
        for prefix, _, _ in FUNCTIONS:
            if name in [prefix, f"{prefix}Ena"] and (timeout_s := self.get_value(f"{prefix}RvrtTms")):
                self.revert_deadlines[prefix] = time.monotonic() + timeout_s
        return None

    def write_registers(self, model: Any, address: int, values: Sequence[int]) -> ExcCodes | None:
        """Accepts a write of one whole point that is writable and implemented."""
        for name, point in model.points.items():
            is_target = (model.model_addr + point.offset, point.len) == (address, len(values))
            if is_target and point.pdef.get("access") == "RW" and point.is_impl():
                return self.write_point(f"{model.model_id}.{name}", struct.pack(f">{len(values)}H", *values))
        return ExcCodes.ILLEGAL_ADDRESS

    async def handle_request(
        self, _function: int, start: int, address: int, count: int, registers: list[int], values: Sequence[int] | None
    ) -> ExcCodes | None:
        """pymodbus calls this before it reads or writes `registers`, whose first address is `start`."""
        self.advance_time()
        for model in self.models.values():
            size = model.points["L"].value + 2
            if address < model.model_addr + size and model.model_addr < address + count:
                if values:
                    return self.write_registers(model, address, values)
                offset = model.model_addr - start
                registers[offset : offset + size] = struct.unpack(f">{size}H", model.get_mb())
        return ExcCodes.ILLEGAL_ADDRESS if values else None

    async def start_server(self, host: str, port: int) -> ModbusTcpServer:
        values = MARKER + [0] * (self.register_count - len(MARKER) - len(END_MODEL)) + END_MODEL
        registers = SimData(self.base_address, values=values, datatype=DataType.REGISTERS)
        server = ModbusTcpServer(SimDevice(1, registers, action=self.handle_request), address=(host, port))
        await server.serve_forever(background=True)
        return server

    def describe_state(self) -> str:
        self.advance_time()
        power = f"{self.get_value('701.W') / 1000:.0f} kW, {self.get_value('701.Var') / 1000:.0f} kvar"
        connection = "connected" if self.get_value("701.ConnSt") else "disconnected"
        return f"{power}, {connection}, revert timer {'running' if self.revert_deadlines else 'stopped'}"


async def run_server(host: str, port: int, frequency_hz: float) -> None:
    equipment, previous_state = Equipment(), ""
    equipment.set_value("701.Hz", frequency_hz)
    await equipment.start_server(host, port)
    while True:
        if (state := equipment.describe_state()) != previous_state:
            print(time.strftime("%H:%M:%S"), state, flush=True)
        previous_state = state
        await asyncio.sleep(0.5)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=5020)
    parser.add_argument("--frequency-hz", type=float, default=60)
    arguments = parser.parse_args()
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(run_server(arguments.host, arguments.port, arguments.frequency_hz))
