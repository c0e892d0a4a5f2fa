"""The formats of docs/wire-format.md that a sensor or an actuator node needs."""

import hashlib
import secrets
import struct
from collections.abc import Iterable, Iterator
from dataclasses import astuple, dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

VERSION = 1
FRAMES, OUTPUTS, FEEDBACK, CLOCK = 1, 4, 5, 8
# Added to the kind of frames whose periods differ from those of the wall clock.
SHIFTED_FLAG = 128
PAYLOAD_SIZE_MAX = 1400
DIGEST_SIZE, TAG_SIZE, NONCE_SIZE = 20, 16, 12
OUTPUT_STATEMENT = 1

# Version, kind, payload size, sender, shard, fingerprint, cause time, nonce.
HEADER = struct.Struct("<BBHHH8xQ12s")
# Loop, period, source, size of the values.
SAMPLE = struct.Struct("<IQBH")
# Statement type, loop, epoch, period.
STATEMENT = struct.Struct("<BIQQ")
# Leaf count, first index, signature.
PROOF = struct.Struct("<BB64s")
CLOCK_MESSAGE = struct.Struct("<4Q")


@dataclass(frozen=True)
class Sample:
    loop_id: int
    period: int
    source: int
    values: tuple[float, ...]


@dataclass(frozen=True)
class Vote:
    loop_id: int
    epoch: int
    period: int
    setpoints: bytes


@dataclass(frozen=True)
class ClockMessage:
    time: int
    token: int = 0
    shift: int = 0
    log_period: int = 0

    def encode(self) -> bytes:
        return CLOCK_MESSAGE.pack(*astuple(self))


def has_kind(datagram: bytes, kind: int) -> bool:
    return datagram[1:2] == bytes([kind])


def derive_key(secret: bytes, info: bytes) -> bytes:
    return HKDF(SHA256(), length=32, salt=b"quorumloop 1", info=info).derive(secret)


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:DIGEST_SIZE]


def decode_floats(data: bytes) -> tuple[float, ...]:
    return struct.unpack(f"<{len(data) // 4}f", data)


class Link:
    """Authenticates one shard's datagrams between this node and one peer."""

    def __init__(self, cluster_id: bytes, shard: int, node_id: int, secret: bytes, peer_id: int, exchange_key: bytes):
        private_key = X25519PrivateKey.from_private_bytes(derive_key(secret, b"exchange"))
        shared_secret = private_key.exchange(X25519PublicKey.from_public_bytes(exchange_key))
        self.send_key, self.receive_key = (
            AESGCM(derive_key(shared_secret, b"link" + cluster_id + struct.pack("<HH", *direction))[:16])
            for direction in [(node_id, peer_id), (peer_id, node_id)]
        )
        self.shard, self.node_id, self.peer_id = shard, node_id, peer_id
        self.nonce = secrets.randbits(8 * NONCE_SIZE - 1)

    def seal_datagram(self, kind: int, cause_time_ns: int, payload: bytes) -> bytes:
        self.nonce += 1
        nonce = self.nonce.to_bytes(NONCE_SIZE, "little")
        data = HEADER.pack(VERSION, kind, len(payload), self.node_id, self.shard, cause_time_ns, nonce) + payload
        return data + self.send_key.encrypt(nonce, b"", data)

    def open_datagram(self, expected_kind: int, datagram: bytes) -> bytes:
        """Returns the payload. Raises InvalidTag, ValueError or struct.error."""
        version, kind, size, sender, shard, _, nonce = HEADER.unpack_from(datagram)
        if (version, kind, sender, shard) != (VERSION, expected_kind, self.peer_id, self.shard):
            raise ValueError(f"unexpected header: {version=}, {kind=}, {sender=}, {shard=}")
        end = HEADER.size + size
        self.receive_key.decrypt(nonce, datagram[end : end + TAG_SIZE], datagram[:end])
        return datagram[HEADER.size : end]


def encode_samples(samples: Iterable[Sample]) -> list[bytes]:
    """Returns as few payloads as hold the samples."""
    payloads: list[bytes] = []
    for sample in samples:
        values = struct.pack(f"<{len(sample.values)}f", *sample.values)
        encoded = SAMPLE.pack(sample.loop_id, sample.period, sample.source, len(values)) + values
        if not payloads or len(payloads[-1]) + len(encoded) > PAYLOAD_SIZE_MAX:
            payloads.append(b"")
        payloads[-1] += encoded
    return payloads


def decode_samples(payload: bytes) -> Iterator[Sample]:
    while payload:
        loop_id, period, source, size = SAMPLE.unpack_from(payload)
        yield Sample(loop_id, period, source, decode_floats(payload[SAMPLE.size : SAMPLE.size + size]))
        payload = payload[SAMPLE.size + size :]


def split_bytes(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)]


def compute_root(statements: list[bytes], start: int, count: int, path: list[bytes]) -> bytes:
    """Returns the Merkle root of `count` leaves, of which `statements` are those from index `start`."""
    nodes = [compute_digest(statement) for statement in statements]
    if not nodes or start + len(nodes) > count:
        raise ValueError(f"{len(nodes)} statements from index {start} do not fit {count} leaves")
    while count > 1:
        end = start + len(nodes)
        left_count, right_count = start % 2, int(end % 2 == 1 and end < count)
        nodes = path[:left_count] + nodes + path[left_count : left_count + right_count]
        if len(path) < left_count + right_count:
            raise ValueError("the path is too short")
        path = path[left_count + right_count :]
        pairs = [nodes[index : index + 2] for index in range(0, len(nodes), 2)]
        nodes = [compute_digest(b"\0" + b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
        start, count = start // 2, (count + 1) // 2
    if path:
        raise ValueError(f"{len(path)} digests of the path are unused")
    return nodes[0]


def verify_outputs(payload: bytes, cluster_id: bytes, signer_id: int, signing_key: bytes) -> list[Vote]:
    """Returns the votes of a signed batch. Raises InvalidSignature, ValueError or struct.error."""
    statement_count, statement_size = struct.unpack_from("<BB", payload)
    proof_start = 2 + statement_count * statement_size
    statements = split_bytes(payload[2:proof_start], statement_size)
    leaf_count, first_index, signature = PROOF.unpack_from(payload, proof_start)
    path = split_bytes(payload[proof_start + PROOF.size :], DIGEST_SIZE)
    root = compute_root(statements, first_index, leaf_count, path)
    message = b"quorumloop batch 1" + cluster_id + struct.pack("<HB", signer_id, leaf_count) + root
    Ed25519PublicKey.from_public_bytes(signing_key).verify(signature, message)
    return [decode_vote(statement) for statement in statements]


def decode_vote(statement: bytes) -> Vote:
    statement_type, loop_id, epoch, period = STATEMENT.unpack_from(statement)
    if statement_type != OUTPUT_STATEMENT:
        raise ValueError(f"the statement type is {statement_type}, expected {OUTPUT_STATEMENT}")
    return Vote(loop_id, epoch, period, statement[STATEMENT.size :])
