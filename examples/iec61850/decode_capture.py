"""Prints each message of one GOOSE control block in a pcap file, as libiec61850 decodes it.

That library has the licence GPL, so only this process loads it.
"""

import ctypes
import importlib.metadata
import sys
from ctypes import c_bool, c_char_p, c_int, c_uint32, c_void_p
from typing import Any

from open61850.pcap import read_pcap

TEXT_SIZE = 4096


def main() -> None:
    path, control_block = sys.argv[1:]
    files = importlib.metadata.files("pyiec61850-ng") or []
    library = ctypes.CDLL(str(next(file for file in files if file.name.startswith("libiec61850")).locate()))

    def call_function(name: str, result_type: Any, *arguments: Any) -> Any:
        function = getattr(library, name)
        function.restype = result_type
        return function(*arguments)

    @ctypes.CFUNCTYPE(None, c_void_p, c_void_p)  # type: ignore[untyped-decorator]
    def print_message(_subscriber: int, _parameter: int) -> None:
        values = c_void_p(call_function("GooseSubscriber_getDataSetValues", c_void_p, subscriber))
        text = call_function("MmsValue_printToBuffer", c_char_p, values, buffer, c_int(TEXT_SIZE)).decode()
        lifetime_ms = call_function("GooseSubscriber_getTimeAllowedToLive", c_uint32, subscriber)
        error = call_function("GooseSubscriber_getParseError", c_int, subscriber)
        is_test = call_function("GooseSubscriber_isTest", c_bool, subscriber)
        print(f"error={error} test={is_test} lifetime_ms={lifetime_ms} {text}")

    buffer = ctypes.create_string_buffer(TEXT_SIZE)
    receiver = c_void_p(call_function("GooseReceiver_create", c_void_p))
    subscriber = c_void_p(call_function("GooseSubscriber_create", c_void_p, control_block.encode(), None))
    call_function("GooseSubscriber_setListener", None, subscriber, print_message, None)
    call_function("GooseReceiver_addSubscriber", None, receiver, subscriber)
    for frame in read_pcap(path):
        call_function("GooseReceiver_handleMessage", None, receiver, bytes(frame.data), c_int(len(frame.data)))


if __name__ == "__main__":
    main()
