"""Floods a test network with truncated, random and simulated frames that have the addresses of `equipment.py`.

Usage: flood.py INTERFACE...
"""

import itertools
import random
import socket
import sys
import time
from datetime import UTC, datetime

from open61850.data import BitStringData, BoolData, IECData
from open61850.goose import GoosePDU, encode_goose_frame
from open61850.sv_publisher import SvStream, build_template, three_phase

# The Ethernet header and the APPID.
HEADER_SIZE = 16


def list_frames(generator: random.Random) -> list[bytes]:
    """A node that took one of them would see an emergency stop, or an overvoltage."""
    values: list[IECData] = [BitStringData(b"\x80", 6), BitStringData(bytes(2), 3)] * 2
    values += [BoolData(True), BitStringData(bytes(2), 3)]
    control_block = "Inverter0CTRL/LLN0$GO$Status"
    message = GoosePDU(control_block, 1000, "A", None, datetime.now(UTC), 2**30, 0, True, 1, False, 6, values)
    waves = three_phase(i_peak=0, v_peak=1000, layout="4I4U")
    stream = SvStream("Meter0MU0101", 0x4000, "01:0c:cd:04:00:01", "02:00:00:01:00:00", waves, simulation=True)
    frames = [
        encode_goose_frame(message, dst_mac="01:0c:cd:01:01:ff", src_mac="02:00:00:02:00:00", app_id=1),
        bytes(build_template(stream, 1, 4800).frame),
    ]
    for frame in frames * 200:
        size = generator.randrange(HEADER_SIZE, len(frame))
        frames += [
            frame,
            frame[:size],
            frame[:HEADER_SIZE] + generator.randbytes(size),
            frame[:6] + bytes([2] * 6) + frame[12:],
        ]
    return frames


def main() -> None:
    frames = list_frames(random.Random(1))
    connections = [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in sys.argv[1:]]
    for connection, interface in zip(connections, sys.argv[1:], strict=True):
        connection.bind((interface, 0))
    while True:
        frame_count, deadline = 0, time.monotonic() + 1
        while time.monotonic() < deadline:
            for frame, connection in itertools.product(frames, connections):
                try:
                    frame_count += connection.send(frame) > 0
                except OSError:
                    # A queue is full.
                    continue
        print(f"{frame_count} frames in 1 s", flush=True)


if __name__ == "__main__":
    main()
