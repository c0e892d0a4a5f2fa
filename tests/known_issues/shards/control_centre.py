"""A controlling station of IEC 60870-5-104 on a plain socket."""

import contextlib
import socket
import struct
import threading
import time
from typing import NamedTuple

from harness import GATEWAY_PORT, require_condition, wait_until

STARTDT_ACT, STARTDT_CON, TESTFR_ACT, TESTFR_CON = 0x07, 0x0B, 0x43, 0x83
M_SP_TB_1, M_ME_TF_1, C_SC_NA_1, C_SE_NC_1 = 30, 36, 45, 50
ACTIVATION, ACTIVATION_CONFIRMATION = 6, 7
ELEMENT_SIZES = {M_SP_TB_1: 8, M_ME_TF_1: 12}


class InformationObject(NamedTuple):
    wall_time_s: float
    type_id: int
    cause: int
    is_negative: bool
    address: int
    element: bytes

    def is_valid(self) -> bool:
        """For a measurement or an alarm: neither IV nor NT is set."""
        return not self.element[4 if self.type_id == M_ME_TF_1 else 0] & 0xC0


class Connection:
    """It starts the data transfer, acknowledges each I-frame at once, and answers test frames."""

    def __init__(self) -> None:
        self.socket = socket.create_connection(("127.0.0.1", GATEWAY_PORT))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send_number, self.receive_number, self.is_started, self.lock = 0, 0, False, threading.RLock()
        self.objects: list[InformationObject] = []
        threading.Thread(target=self.receive_frames, daemon=True).start()
        self.send_frame(STARTDT_ACT, 0)
        require_condition(wait_until(lambda: self.is_started, 10), "STARTDT is not confirmed")

    def send_frame(self, first_control: int, second_control: int, asdu: bytes = b"") -> None:
        with self.lock:
            self.socket.sendall(struct.pack("<BBHH", 0x68, 4 + len(asdu), first_control, second_control) + asdu)

    def store_asdu(self, asdu: bytes) -> None:
        type_id, object_count, cause = asdu[:3]
        size = 3 + ELEMENT_SIZES.get(type_id, len(asdu) - 9)
        for offset in range(6, 6 + size * object_count, size):
            address, element = int.from_bytes(asdu[offset : offset + 3], "little"), asdu[offset + 3 : offset + size]
            self.objects.append(
                InformationObject(time.time(), type_id, cause & 0x3F, bool(cause & 0x40), address, element)
            )

    def receive_frames(self) -> None:
        with contextlib.suppress(OSError), self.socket.makefile("rb") as stream:
            while len(header := stream.read(2)) == 2:
                frame = stream.read(header[1])
                if frame[0] & 1 == 0:
                    with self.lock:
                        self.receive_number = (self.receive_number + 1) % 32768
                        self.send_frame(1, self.receive_number << 1)
                    self.store_asdu(frame[4:])
                elif frame[0] == TESTFR_ACT:
                    self.send_frame(TESTFR_CON, 0)
                self.is_started |= frame[0] == STARTDT_CON

    def send_command(self, type_id: int, address: int, element: bytes) -> int:
        """Returns the index in `objects` from which answers can follow."""
        asdu = struct.pack("<BBBBH", type_id, 1, ACTIVATION, 0, 1) + address.to_bytes(3, "little") + element
        with self.lock:
            first_index = len(self.objects)
            self.send_frame(self.send_number << 1, self.receive_number << 1, asdu)
            self.send_number = (self.send_number + 1) % 32768
        return first_index

    def send_setpoint(self, address: int, value: float) -> int:
        return self.send_command(C_SE_NC_1, address, struct.pack("<fB", value, 0))

    def send_trip(self, address: int) -> int:
        return self.send_command(C_SC_NA_1, address, b"\x01")

    def wait_for_confirmation(self, address: int, first_index: int, timeout_s: float = 40) -> InformationObject:
        def find_confirmation() -> InformationObject | None:
            entries = self.objects[first_index:]
            return next((it for it in entries if (it.address, it.cause) == (address, ACTIVATION_CONFIRMATION)), None)

        confirmation: InformationObject = wait_until(find_confirmation, timeout_s, 0.01)
        require_condition(confirmation, f"the command for address {address} has no confirmation after {timeout_s} s")
        return confirmation

    def execute_setpoint(self, address: int, value: float) -> bool:
        """Returns True after a positive confirmation."""
        return not self.wait_for_confirmation(address, self.send_setpoint(address, value)).is_negative
