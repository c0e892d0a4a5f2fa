"""Decodes the captured datagrams, and checks signatures, agreement and fences."""

import bisect
import contextlib
import hashlib
import mmap
import struct
from collections import defaultdict
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from record import Record
from workstation import find_site

# The header of proxy.c, and then that of the datagram.
HEADER = struct.Struct("<qiBBHBBHHHIIq")
FRAMES, CONSENSUS, CHECKPOINTS, FINAL_VOTES, EARLY_VOTES = 1, 2, 3, 4, 6
GROUP_HEADER = struct.Struct("<BIQQQQH")
PREPARE, COMMIT, OBSERVATION_DIGEST, MISSING = 16, 17, 29, 33
VOTE_TYPES = (PREPARE, COMMIT, 18, 23, OBSERVATION_DIGEST, 30, 31)


class Datagram(NamedTuple):
    time: int
    # Negative if it was lost.
    delay_us: int
    source: int
    destination: int
    kind: int
    sender: int
    shard: int
    cause_time: int
    # The high bytes of the nonce, which identify the process.
    process: bytes
    payload: bytes


class Vote(NamedTuple):
    replica: int
    delivery_time: int
    epoch: int
    # Empty in a final vote.
    slot: bytes
    setpoints: bytes


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:20]


def compute_root(statements: list[bytes], start: int, leaf_count: int, path: list[bytes]) -> bytes:
    nodes = [compute_digest(statement) for statement in statements]
    while leaf_count > 1:
        end = start + len(nodes)
        if start % 2:
            nodes.insert(0, path.pop(0))
        if end % 2 and end < leaf_count:
            nodes.append(path.pop(0))
        pairs = [nodes[index : index + 2] for index in range(0, len(nodes), 2)]
        nodes = [compute_digest(b"\0" + b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
        start, leaf_count = start // 2, (leaf_count + 1) // 2
    return nodes[0]


def split_batch(payload: bytes) -> tuple[list[bytes], bytes]:
    """Returns the statements and their proof."""
    end = 2 + payload[0] * payload[1]
    return [payload[index : index + payload[1]] for index in range(2, end, payload[1])], payload[end:]


class Traffic:
    def __init__(self, record: Record) -> None:
        self.record = record
        tables = record.select_events("node")
        self.keys = [Ed25519PublicKey.from_public_bytes(bytes.fromhex(table["public_key"])[:32]) for table in tables]
        self.sites = [find_site(name) for name in record.names]
        # By host: the phases in which it lies.
        self.lie_intervals = [
            [range(phase["begin"], phase["time"]) for phase in record.phases if [name, "liar"] in phase["faults"]]
            for name in record.names
        ]
        # By loop, period and source, and then by the sender's name.
        self.frames: dict[tuple[int, int, int], dict[str, bytes]] = {}
        # By loop and period.
        self.votes: defaultdict[tuple[int, int], list[Vote]] = defaultdict(list)
        # By loop, epoch and period: the first final vote's setpoints and time.
        self.signed_outputs: dict[tuple[int, int, int], tuple[bytes, int]] = {}
        # By loop and replica.
        self.vote_times: defaultdict[int, defaultdict[int, list[int]]] = defaultdict(lambda: defaultdict(list))
        self.checkpoint_periods: defaultdict[int, set[int]] = defaultdict(set)
        self.checkpoints: dict[tuple[int, int, int], bytes] = {}
        self.ballot_values: dict[int, int] = {}
        self.verified_roots: set[tuple[int, bytes, bytes]] = set()
        self.last_batches: dict[int, tuple[bytes, bytes]] = {}
        self.process_starts: dict[tuple[int, bytes], int] = {}
        starts = record.select_events("start")
        self.start_times = [[event["time"] for event in starts if event["node"] == name] for name in record.names]
        self.corruptions = record.select_events("corruption")

    def read_capture(self) -> None:
        record, offset = self.record, 0
        with open(record.directory / "capture", "rb") as file:
            data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        last_payloads: dict[tuple[int, int, int], bytes] = {}
        while offset + 52 <= len(data):
            time_ns, delay_us, source, destination, size, _, kind, _, sender, shard, _, _, cause_time = (
                HEADER.unpack_from(data, offset)
            )
            process, payload, kind = data[offset + 49 : offset + 52], data[offset + 52 : offset + 16 + size], kind & 127
            offset += 16 + size
            if offset > len(data):
                break
            datagram = Datagram(
                time_ns, delay_us, source, destination, kind, sender, shard, cause_time, process, payload
            )
            allowance_ns = (
                record.delay_bound_ns * 0.7 + (kind == FRAMES) * record.configuration.get("sensor_delay_us", 0) * 1000
            )
            if kind in (FRAMES, CONSENSUS, FINAL_VOTES) and time_ns + record.wall_offset_ns - cause_time > allowance_ns:
                record.late_senders[record.get_period(time_ns)].add(record.names[source])
            if any(time_ns in interval for interval in self.lie_intervals[source]):
                with contextlib.suppress(IndexError, struct.error):
                    self.store_lies(datagram)
            elif kind in (FINAL_VOTES, EARLY_VOTES):
                self.check_outputs(datagram)
            elif last_payloads.get((source, shard, kind)) != payload:
                last_payloads[source, shard, kind] = payload
                {FRAMES: self.check_frames, CONSENSUS: self.check_ballots, CHECKPOINTS: self.check_checkpoints}[kind](
                    datagram
                )
        record.counts["checkpoints compared"] = len(self.checkpoints)

    def check_frames(self, datagram: Datagram) -> None:
        record = self.record
        for loop, period, source, _, readings in struct.iter_unpack("<IqBH8s", datagram.payload):
            record.counts["frames"] += 1
            frames = self.frames.setdefault((loop, period, source), {})
            if frames.setdefault(record.names[datagram.source], readings) != readings or record.should_mutate(
                "second_frame", datagram.time
            ):
                record.report("two frames for one period", datagram.time, f"loop {loop} period {period}")

    def verify_batch(self, datagram: Datagram) -> list[bytes]:
        """Returns no statements if their signature is invalid."""
        record, (statements, proof) = self.record, split_batch(datagram.payload)
        signature = bytes(64) if record.should_mutate("signature", datagram.time) else proof[2:66]
        # A pair of actuator nodes and two networks get the same batch.
        if (datagram.payload, signature) == self.last_batches.get(datagram.source):
            return statements
        root = compute_root(
            statements, proof[1], proof[0], [proof[index : index + 20] for index in range(66, len(proof), 20)]
        )
        if (datagram.source, root, signature) not in self.verified_roots:
            context = b"quorumloop batch 1" + bytes.fromhex(record.configuration["cluster_id"])
            try:
                self.keys[datagram.source].verify(
                    signature, context + struct.pack("<HB", datagram.sender, proof[0]) + root
                )
            except InvalidSignature:
                return []
            self.verified_roots.add((datagram.source, root, signature))
            record.counts["signatures verified"] += 1
        self.last_batches[datagram.source] = (datagram.payload, signature)
        return statements

    def store_vote(self, datagram: Datagram, statement: bytes) -> None:
        _, loop, epoch, period = struct.unpack_from("<BIQQ", statement)
        if datagram.kind == FINAL_VOTES and struct.unpack_from("<f", statement, -64)[0] < 1000:
            self.vote_times[loop][datagram.source].append(datagram.time)
        if datagram.delay_us >= 0:
            delivery_time = datagram.time + datagram.delay_us * 1000
            self.votes[loop, period].append(
                Vote(datagram.source, delivery_time, epoch, statement[29:-64], statement[-64:])
            )

    def store_lies(self, datagram: Datagram) -> None:
        """A liar's valid signature counts for a quorum, but nothing that it says is evidence."""
        self.record.counts["datagrams of liars"] += 1
        for statement in self.verify_batch(datagram) if datagram.kind in (FINAL_VOTES, EARLY_VOTES) else []:
            self.store_vote(datagram, statement)

    def check_outputs(self, datagram: Datagram) -> None:
        record, time_ns, source = self.record, datagram.time, datagram.source
        if not (statements := self.verify_batch(datagram)):
            record.report("invalid signature", time_ns, f"replica{source}")
        for statement in statements:
            (_, loop, epoch, period), setpoints = struct.unpack_from("<BIQQ", statement), statement[-64:]
            is_final, text = datagram.kind == FINAL_VOTES, f"loop {loop} period {period} replica{source}"
            if is_final and (loop, epoch, period) in self.signed_outputs and record.should_mutate("vote", time_ns):
                setpoints = setpoints[:-1] + b"\1"
            if self.sites[datagram.destination] != record.loop_sites[loop]:
                record.report("vote sent to another site", time_ns, text)
            if struct.unpack_from("<f", setpoints)[0] >= 1000:
                self.check_corrupted_vote(datagram, text)
            elif (
                is_final and self.signed_outputs.setdefault((loop, epoch, period), (setpoints, time_ns))[0] != setpoints
            ):
                record.report("outputs differ", time_ns, text)
            self.store_vote(datagram, statement)

    def check_corrupted_vote(self, datagram: Datagram, text: str) -> None:
        record, name = self.record, self.record.names[datagram.source]
        record.counts["votes from a corrupted state"] += 1
        phase = record.find_phase(datagram.time)
        times = [event["time"] for event in self.corruptions if event["time"] < datagram.time and event["node"] == name]
        is_overdue = phase["is_within_limit"] and datagram.time - max(times, default=0) > 20 * record.period_ns
        if [name, "memory"] not in phase["faults"] or is_overdue:
            record.report("corrupted state not repaired", datagram.time, text)

    def check_checkpoints(self, datagram: Datagram) -> None:
        record = self.record
        is_corrupted = [record.names[datagram.source], "memory"] in record.find_phase(datagram.time)["faults"]
        for statement in split_batch(datagram.payload)[0]:
            _, loop, epoch, slot, period = struct.unpack_from("<BIQQQ", statement)
            self.checkpoint_periods[loop].add(period)
            if is_corrupted or not slot:
                continue
            if self.checkpoints.setdefault((loop, epoch, slot), statement) != statement or record.should_mutate(
                "checkpoint", datagram.time
            ):
                record.report(
                    "checkpoints differ",
                    datagram.time,
                    f"loop {loop} epoch {epoch} slot {slot} replica{datagram.source}",
                )

    def check_ballots(self, datagram: Datagram) -> None:
        record, time_ns, source, position = self.record, datagram.time, datagram.source, 0
        # A process's datagrams can be captured after its successor has started.
        sent_at = min(time_ns, datagram.cause_time - record.wall_offset_ns + record.period_ns // 20)
        start_time = self.start_times[source][max(0, bisect.bisect(self.start_times[source], sent_at) - 1)]
        fence = record.get_period(self.process_starts.setdefault((source, datagram.process), start_time)) + 2
        while position + GROUP_HEADER.size <= len(datagram.payload):
            message_type, first_loop, mask, epoch, previous, ballot, size = GROUP_HEADER.unpack_from(
                datagram.payload, position
            )
            position += GROUP_HEADER.size + size
            rows, text = (
                datagram.payload[position - size : position],
                f"replica{source} type {message_type} after period {previous}",
            )
            record.counts["requests for missing frames"] += message_type == MISSING
            if message_type not in VOTE_TYPES:
                continue
            record.counts["vote groups"] += 1
            if previous < fence or record.should_mutate("fence", time_ns):
                record.report("vote in a fenced slot", time_ns, text)
            while mask and message_type in (PREPARE, COMMIT, OBSERVATION_DIGEST):
                loop, mask = first_loop + (mask & -mask).bit_length() - 1, mask & (mask - 1)
                is_digest = message_type == OBSERVATION_DIGEST
                row_size = 21 if is_digest else 9 + 20 * rows[8].bit_count()
                value, rows = hash((ballot, rows[:row_size])), rows[row_size:]
                key = hash((source, message_type, loop, epoch, previous, 0 if is_digest else ballot))
                if self.ballot_values.setdefault(key, value) != value or record.should_mutate("equivocation", time_ns):
                    record.report("equivocation", time_ns, f"{text} loop {loop} ballot {ballot}")
