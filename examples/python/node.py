"""A device node's configuration and sockets, for a deployment with one shard."""

import argparse
import select
import socket
import tomllib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from timeline import Timeline
from wire import CLOCK, CLOCK_MESSAGE, ClockMessage, Link, Sample, encode_samples

SENSOR_ID, ACTUATOR_ID, REPLICA_IDS = 0, 1, range(2, 6)
SHARD, SHARD_SIZE_MAX = 0, 64


@dataclass(frozen=True)
class Peer:
    link: Link
    address: tuple[str, int]
    signing_key: bytes


def resolve_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return socket.gethostbyname(host), int(port)


class Node:
    def __init__(self, configuration_path: Path, node_id: int):
        configuration = tomllib.loads(configuration_path.read_text(encoding="utf-8-sig"))
        site = configuration["site"][0]
        tables = [*site["sensor"], site["actuator"], *configuration["replica"]]
        shard_count = len(configuration["site"]) * site.get("shard_count", 1)
        shard_size = min(site.get("shard_size", SHARD_SIZE_MAX), SHARD_SIZE_MAX)
        if (len(tables), shard_count) != (REPLICA_IDS.stop, 1) or site["loop_count"] > shard_size:
            raise ValueError(f"expected 1 site, 1 sensor node, 4 replicas and 1 shard of up to {shard_size} loops")
        self.cluster_id = bytes.fromhex(configuration["cluster_id"])
        self.period_ns = int(configuration["period_us"] * 1000)
        self.loop_ids = range(site["loop_count"])

        key_path = configuration_path.parent / "keys" / f"{tables[node_id]['name']}.key"
        secret = bytes.fromhex(key_path.read_text(encoding="utf-8-sig").removeprefix("quorumloop-key-1 "))
        self.peers: dict[int, Peer] = {}
        for peer_id, table in enumerate(tables):
            public_key = bytes.fromhex(table["public_key"])
            link = Link(self.cluster_id, SHARD, node_id, secret, peer_id, public_key[32:])
            self.peers[peer_id] = Peer(link, resolve_address(table["address"]), public_key[:32])

        # One socket per peer, so that a flood from a faulty replica fills only its own buffer.
        own_address = self.peers.pop(node_id).address
        self.sockets = {peer_id: open_socket(own_address, peer.address) for peer_id, peer in self.peers.items()}

    def send_payloads(self, peer_ids: Iterable[int], kind: int, cause_time_ns: int, payloads: list[bytes]) -> None:
        for peer_id in peer_ids:
            for payload in payloads:
                try:
                    self.sockets[peer_id].send(self.peers[peer_id].link.seal_datagram(kind, cause_time_ns, payload))
                except OSError:
                    continue  # The peer is down, which the protocol tolerates.

    def send_samples(self, peer_ids: Iterable[int], kind: int, cause_time_ns: int, samples: list[Sample]) -> None:
        self.send_payloads(peer_ids, kind, cause_time_ns, encode_samples(samples))

    def send_clock_message(self, peer_ids: Iterable[int], message: ClockMessage) -> None:
        self.send_payloads(peer_ids, CLOCK, message.time, [message.encode()])

    def open_clock_message(self, peer_id: int, datagram: bytes) -> ClockMessage:
        return ClockMessage(*CLOCK_MESSAGE.unpack(self.peers[peer_id].link.open_datagram(CLOCK, datagram)))

    def receive_datagrams(
        self, peer_ids: Iterable[int], timeline: Timeline, period: int
    ) -> Iterator[tuple[int, bytes]]:
        """Yields each sender's id and datagram until `period` ends or the timeline moves, taking the peers in turn."""
        senders, offset = {self.sockets[peer_id]: peer_id for peer_id in peer_ids}, timeline.offset
        while (timeout_ns := (period + 1) * self.period_ns - timeline.read_time()) > 0 and timeline.offset == offset:
            for ready in select.select(list(senders), [], [], timeout_ns / 1e9)[0]:
                try:
                    datagram = ready.recv(2048)
                except OSError:
                    continue  # An earlier datagram found the peer's port closed.
                yield senders[ready], datagram


def open_socket(own_address: tuple[str, int], peer_address: tuple[str, int]) -> socket.socket:
    peer_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    peer_socket.setblocking(False)
    peer_socket.bind(own_address)
    peer_socket.connect(peer_address)
    return peer_socket


def open_node(node_id: int, description: str | None) -> Node:
    """Opens the node of the configuration that the command line names."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("configuration", type=Path, help="quorumloop.toml, with the node's key in keys/ beside it")
    path = parser.parse_args().configuration
    try:
        return Node(path, node_id)
    except KeyError as error:
        parser.error(f"{path}: the key {error} is missing")
    except (OSError, ValueError) as error:
        parser.error(f"{path}: {error}")
