"""An actuator node for the controller `tank`. It prints `applied|missed LOOP PERIOD VALVE` for every period."""

import contextlib
import signal
import struct
from collections import Counter, defaultdict

from cryptography.exceptions import InvalidSignature, InvalidTag

from node import ACTUATOR_ID, REPLICA_IDS, SENSOR_ID, Node, open_node
from timeline import OwnedTimeline
from wire import CLOCK, FEEDBACK, OUTPUTS, ClockMessage, Sample, Vote, decode_floats, has_kind, verify_outputs

QUORUM = 2
SAFE_SETPOINTS = (0.0,)
# Per replica and period: 12 batches, each in up to 2 datagrams.
VERIFICATION_COUNT_MAX = 24
# Per peer and period.
ANSWER_COUNT_MAX = 4


class Actuator:
    def __init__(self, node: Node):
        self.node = node
        self.timeline = OwnedTimeline(node.period_ns)
        # A sensor node gets clock messages only once it has sent one.
        self.follower_ids = set(REPLICA_IDS)
        self.answer_counts: Counter[int] = Counter()
        # The offset of the timeline on which `period` counts.
        self.offset = self.timeline.offset
        # The process before a restart may have applied the current period.
        self.period = self.read_period() + 1
        self.open_loops = set(node.loop_ids)
        # By period and loop: each replica's first vote.
        self.votes: defaultdict[int, defaultdict[int, dict[int, Vote]]] = defaultdict(lambda: defaultdict(dict))
        self.verification_counts: Counter[int] = Counter()

    def read_period(self) -> int:
        return self.timeline.read_time() // self.node.period_ns

    def run_period(self) -> None:
        while self.follow_timeline() <= self.period:
            self.apply_agreed_setpoints()
            for peer_id, datagram in self.node.receive_datagrams([SENSOR_ID, *REPLICA_IDS], self.timeline, self.period):
                with contextlib.suppress(InvalidTag, InvalidSignature, ValueError, struct.error):
                    if has_kind(datagram, CLOCK):
                        self.serve_request(peer_id, self.node.open_clock_message(peer_id, datagram))
                    elif peer_id != SENSOR_ID:
                        self.store_votes(peer_id, datagram)
                self.apply_agreed_setpoints()
        self.send_feedback([self.write_output("missed", loop_id, SAFE_SETPOINTS) for loop_id in self.open_loops])
        if self.open_loops:
            self.timeline.note_miss()
        self.votes.pop(self.period, None)
        self.verification_counts.clear()
        self.answer_counts.clear()
        self.period, self.open_loops = self.period + 1, set(self.node.loop_ids)

    def follow_timeline(self) -> int:
        """Announces a move of the timeline, gives the open period its new number, and returns the current period."""
        now = self.timeline.read_time()
        if self.timeline.needs_announcement:
            self.timeline.needs_announcement = False
            self.node.send_clock_message(self.follower_ids, ClockMessage(now))
        if (period_count := (self.timeline.offset - self.offset) // self.node.period_ns) > 0:
            self.period += period_count
            self.votes.clear()
        self.offset = self.timeline.offset
        return now // self.node.period_ns

    def serve_request(self, peer_id: int, request: ClockMessage) -> None:
        self.follower_ids.add(peer_id)
        if peer_id in REPLICA_IDS:
            self.timeline.store_report(peer_id, request)
        self.follow_timeline()
        self.answer_counts[peer_id] += 1
        if request.token and self.timeline.has_heard_quorum() and self.answer_counts[peer_id] <= ANSWER_COUNT_MAX:
            self.node.send_clock_message([peer_id], ClockMessage(self.timeline.read_time(), request.token))

    def store_votes(self, replica_id: int, datagram: bytes) -> None:
        replica = self.node.peers[replica_id]
        payload = replica.link.open_datagram(OUTPUTS, datagram)
        self.verification_counts[replica_id] += 1
        if self.verification_counts[replica_id] > VERIFICATION_COUNT_MAX:
            return
        for vote in verify_outputs(payload, self.node.cluster_id, replica_id, replica.signing_key):
            if vote.period in (self.period, self.period + 1) and vote.loop_id in self.node.loop_ids:
                self.votes[vote.period][vote.loop_id].setdefault(replica_id, vote)

    def apply_agreed_setpoints(self) -> None:
        feedback = []
        for loop_id in sorted(self.open_loops):
            for vote, count in Counter(self.votes[self.period][loop_id].values()).items():
                # The clock is read last, so that a late value is never applied.
                if count >= QUORUM and self.read_period() == self.period:
                    self.open_loops.remove(loop_id)
                    feedback.append(self.write_output("applied", loop_id, decode_floats(vote.setpoints)))
                    break
        self.send_feedback(feedback)

    def write_output(self, outcome: str, loop_id: int, setpoints: tuple[float, ...]) -> Sample:
        """Drives the device, and returns the feedback for it."""
        print(outcome, loop_id, self.period, *setpoints, flush=True)
        return Sample(loop_id, self.period, 0, setpoints)

    def send_feedback(self, samples: list[Sample]) -> None:
        self.node.send_samples([SENSOR_ID], FEEDBACK, self.timeline.read_time(), samples)


if __name__ == "__main__":
    actuator = Actuator(open_node(ACTUATOR_ID, __doc__))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        while True:
            actuator.run_period()
    actuator.period += 1
    for loop_id in actuator.node.loop_ids:
        actuator.write_output("missed", loop_id, SAFE_SETPOINTS)
