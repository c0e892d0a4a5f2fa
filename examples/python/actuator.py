"""An actuator node for the controller `tank`. It prints `applied|missed LOOP PERIOD VALVE` for every period."""

import contextlib
import signal
import struct
from collections import Counter, defaultdict
from dataclasses import replace

from cryptography.exceptions import InvalidSignature, InvalidTag

from node import ACTUATOR_ID, REPLICA_IDS, SENSOR_ID, Node, open_node
from timeline import Timeline
from wire import (
    CLOCK,
    FEEDBACK,
    OUTPUTS,
    Sample,
    TripHistory,
    Vote,
    decode_floats,
    has_kind,
    read_timeline_id,
    verify_outputs,
)

QUORUM = 2
SAFE_SETPOINTS = (0.0,)
# Per replica and period: 12 batches, each in up to 2 datagrams.
VERIFICATION_COUNT_MAX = 24


class Actuator:
    def __init__(self, node: Node):
        self.node = node
        self.timeline = Timeline(node.period_ns, node.delay_bound_ns, is_actuator=True)
        # The offset of the timeline on which `period` counts.
        self.offset = self.timeline.offset
        self.period = self.read_period()
        self.applied_periods = dict.fromkeys(node.loop_ids, 0)
        # A node for real equipment also keeps these on its disk.
        self.applied_trips = dict.fromkeys(node.loop_ids, TripHistory())
        # By loop: the epoch of the last application, if that was tripped.
        self.tripped_epochs: dict[int, int | None] = {}
        self.open_loops = set(node.loop_ids)
        # By period and loop: each replica's first vote.
        self.votes: defaultdict[int, defaultdict[int, dict[int, Vote]]] = defaultdict(lambda: defaultdict(dict))
        self.verification_counts: Counter[int] = Counter()

    def read_period(self) -> int:
        return self.timeline.read_time() // self.node.period_ns

    def run_period(self) -> None:
        self.node.send_clock_request(self.timeline)
        while self.follow_timeline() <= self.period:
            self.apply_agreed_setpoints()
            for peer_id, datagram in self.node.receive_datagrams(REPLICA_IDS, self.timeline, self.period):
                with contextlib.suppress(InvalidTag, InvalidSignature, ValueError, struct.error):
                    if has_kind(datagram, CLOCK):
                        self.timeline.store_message(peer_id, self.node.open_clock_message(peer_id, datagram))
                    else:
                        self.store_votes(peer_id, datagram)
                self.apply_agreed_setpoints()
        self.send_feedback([self.write_output("missed", loop_id, SAFE_SETPOINTS) for loop_id in self.open_loops])
        self.votes.pop(self.period, None)
        self.verification_counts.clear()
        self.period, self.open_loops = self.period + 1, set(self.node.loop_ids)

    def follow_timeline(self) -> int:
        """Gives the open period its new number after a move of the timeline, and returns the current period."""
        if period_count := round((self.timeline.offset - self.offset) / self.node.period_ns):
            self.period += period_count
            self.votes.clear()
        self.offset = self.timeline.offset
        return self.read_period()

    def store_votes(self, replica_id: int, datagram: bytes) -> None:
        replica = self.node.peers[replica_id]
        payload = replica.link.open_datagram(OUTPUTS, datagram)
        self.verification_counts[replica_id] += 1
        if self.verification_counts[replica_id] > VERIFICATION_COUNT_MAX:
            return
        if not self.timeline.check_voter(replica_id, read_timeline_id(datagram)):
            return
        for vote in verify_outputs(payload, self.node.cluster_id, replica_id, replica.signing_key):
            if vote.period in (self.period, self.period + 1) and vote.loop_id in self.node.loop_ids:
                self.votes[vote.period][vote.loop_id].setdefault(replica_id, vote)

    def apply_agreed_setpoints(self) -> None:
        # The process before a restart may have applied each period that had begun by then.
        started_at = self.timeline.started_at + self.node.delay_bound_ns + self.timeline.offset
        feedback = []
        for loop_id in sorted(self.open_loops):
            if self.period <= max(self.applied_periods[loop_id], started_at // self.node.period_ns):
                continue
            for vote, count in Counter(self.votes[self.period][loop_id].values()).items():
                kept = self.applied_trips[loop_id]
                # Old disks start a new epoch, so only `reset` ends a trip within its epoch.
                is_reset = self.tripped_epochs.get(loop_id) == vote.epoch
                if not vote.trips.may_follow(replace(kept, requires_reset=False) if is_reset else kept):
                    continue
                # The clock is read last, so that a late value is never applied.
                if count >= QUORUM and self.read_period() == self.period:
                    self.open_loops.remove(loop_id)
                    self.applied_periods[loop_id] = self.period
                    self.applied_trips[loop_id] = kept.select_history(vote.trips)
                    self.tripped_epochs[loop_id] = vote.epoch if vote.trips.is_tripped else None
                    feedback.append(self.write_output("applied", loop_id, decode_floats(vote.setpoints)))
                    break
        self.send_feedback(feedback)

    def write_output(self, outcome: str, loop_id: int, setpoints: tuple[float, ...]) -> Sample:
        """Drives the device, and returns the feedback for it."""
        print(outcome, loop_id, self.period, *setpoints, flush=True)
        return Sample(loop_id, self.period, 0, setpoints)

    def send_feedback(self, samples: list[Sample]) -> None:
        # What the process before a crash held is unknown, so a loop reports nothing until its first application.
        samples = [sample for sample in samples if self.applied_periods[sample.loop_id]]
        self.node.send_samples([SENSOR_ID], FEEDBACK, self.timeline.read_time(), samples)


if __name__ == "__main__":
    actuator = Actuator(open_node(ACTUATOR_ID, __doc__))
    # This node cannot reload its configuration, so SIGHUP ends it in the same safe way, and its supervisor restarts it.
    for signal_number in [signal.SIGTERM, signal.SIGHUP]:
        signal.signal(signal_number, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        while True:
            actuator.run_period()
    actuator.period += 1
    for loop_id in actuator.node.loop_ids:
        actuator.write_output("missed", loop_id, SAFE_SETPOINTS)
