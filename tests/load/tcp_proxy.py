"""Usage: tcp_proxy.py NODE_COUNT FIRST_PORT CONTROL_FILE NETWORK_COUNT

Forwards the management connections between nodes, with the addresses of proxy.c. While a link loses all datagrams in
either direction, its connections carry no data.
"""

import asyncio
import contextlib
import functools
import itertools
import mmap
import os
import struct
import sys

# A node ends each connection after 2 s.
CONNECTION_TIMEOUT_S = 5

# The network, the source and the destination.
Link = tuple[int, int, int]


class Proxy:
    def __init__(self, first_port: int, control_path: str) -> None:
        self.first_port = first_port
        with open(control_path, "rb") as file:
            self.control = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)

    def is_partitioned(self, network: int, source: int, destination: int) -> bool:
        links = (32 * source + destination, 32 * destination + source)
        return any(struct.unpack_from("<i", self.control, 16 * (32 * 32 * network + link))[0] == 1000 for link in links)

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: Link) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                while self.is_partitioned(*link):
                    await asyncio.sleep(0.05)
                writer.write(data)
                await writer.drain()
            writer.write_eof()

    async def forward_connection(
        self, link: Link, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        network, source, destination = link
        with contextlib.suppress(OSError, TimeoutError), contextlib.closing(client_writer):
            local_address = (f"127.{21 + network}.{destination}.{source + 1}", 0)
            reader, writer = await asyncio.open_connection(
                f"127.0.0.{network + 1}", self.first_port + 8 * destination, local_addr=local_address
            )
            with contextlib.closing(writer):
                copies = asyncio.gather(
                    self.copy_stream(client_reader, writer, link), self.copy_stream(reader, client_writer, link)
                )
                await asyncio.wait_for(copies, CONNECTION_TIMEOUT_S)

    async def serve_links(self, node_count: int, network_count: int) -> None:
        servers = [
            await asyncio.start_server(
                functools.partial(self.forward_connection, (network, source, destination)),
                f"127.{21 + network}.{source}.{destination + 1}",
                self.first_port + 8 * destination,
            )
            for network in range(network_count)
            for source, destination in itertools.permutations(range(node_count), 2)
        ]
        print("ready", flush=True)
        await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    # It stands for the network, which the load of the host does not slow down.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    asyncio.run(Proxy(int(sys.argv[2]), sys.argv[3]).serve_links(int(sys.argv[1]), int(sys.argv[4])))
