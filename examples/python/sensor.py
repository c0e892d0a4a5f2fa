"""A sensor node for the controller `tank`. It simulates each loop's tank from the actuator's feedback."""

import contextlib
import math
import struct
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag

from node import ACTUATOR_ID, REPLICA_IDS, SENSOR_ID, Node, open_node
from timeline import Timeline
from wire import FEEDBACK, FRAMES, SHIFTED_FLAG, Sample, decode_samples

FEEDBACK_AGE_MAX = 4
FULL_LEVEL_M, TIME_CONSTANT_S = 4.0, 1.0


def is_recent(feedback_period: int, period: int) -> bool:
    return period - FEEDBACK_AGE_MAX <= feedback_period <= period + 1


@dataclass
class Tank:
    level_m: float = 0.0
    valve: float = 0.0
    feedback_period: int = 0

    def read_channels(self, period: int, period_s: float) -> tuple[float, float]:
        """Advances by one period, and returns the level and the applied valve opening."""
        has_feedback = is_recent(self.feedback_period, period)
        steady_level_m = FULL_LEVEL_M * self.valve if has_feedback else 0.0
        self.level_m += (steady_level_m - self.level_m) * -math.expm1(-period_s / TIME_CONSTANT_S)
        return self.level_m, self.valve if has_feedback else math.nan


def store_feedback(node: Node, tanks: dict[int, Tank], period: int, datagram: bytes) -> None:
    for sample in decode_samples(node.peers[ACTUATOR_ID].link.open_datagram(FEEDBACK, datagram)):
        tank = tanks.get(sample.loop_id)
        if tank and tank.feedback_period < sample.period and is_recent(sample.period, period):
            (tank.valve,), tank.feedback_period = sample.values, sample.period


def run_sensor(node: Node) -> None:
    tanks = {loop_id: Tank() for loop_id in node.loop_ids}
    timeline = Timeline(node.period_ns, node.delay_bound_ns, is_actuator=False)
    period = timeline.read_time() // node.period_ns
    while True:
        node.send_clock_request(timeline)
        # The process before a restart may have sent other readings for the period in which this one learns the time.
        was_confirmed = timeline.is_confirmed
        for peer_id, datagram in node.receive_datagrams([ACTUATOR_ID, *REPLICA_IDS], timeline, period):
            with contextlib.suppress(InvalidTag, ValueError, struct.error):
                if peer_id == ACTUATOR_ID:
                    store_feedback(node, tanks, period, datagram)
                else:
                    timeline.store_message(peer_id, node.open_clock_message(peer_id, datagram))
        sampled_period, period = period, timeline.read_time() // node.period_ns
        if period > sampled_period and was_confirmed:
            period_s = node.period_ns / 1e9
            frames = [Sample(index, period, 0, tank.read_channels(period, period_s)) for index, tank in tanks.items()]
            node.send_samples(REPLICA_IDS, FRAMES | SHIFTED_FLAG, period * node.period_ns, frames)
        elif period == sampled_period - 1:
            period = sampled_period  # A small correction has crossed the tick.


if __name__ == "__main__":
    run_sensor(open_node(SENSOR_ID, __doc__))
