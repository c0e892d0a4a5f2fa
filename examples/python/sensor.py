"""A sensor node for the controller `tank`. It simulates each loop's tank from the actuator's feedback."""

import contextlib
import math
import struct
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag

from node import ACTUATOR_ID, REPLICA_IDS, SENSOR_ID, Node, open_node
from wire import FEEDBACK, FRAMES, Sample, decode_samples

FEEDBACK_AGE_MAX = 4
FULL_LEVEL_M, TIME_CONSTANT_S = 4.0, 1.0


@dataclass
class Tank:
    level_m: float = 0.0
    valve: float = 0.0
    feedback_period: int = 0

    def read_channels(self, period: int, period_s: float) -> tuple[float, float]:
        """Advances by one period, and returns the level and the applied valve opening."""
        has_feedback = period - self.feedback_period <= FEEDBACK_AGE_MAX
        steady_level_m = FULL_LEVEL_M * self.valve if has_feedback else 0.0
        self.level_m += (steady_level_m - self.level_m) * -math.expm1(-period_s / TIME_CONSTANT_S)
        return self.level_m, self.valve if has_feedback else math.nan


def store_feedback(node: Node, tanks: dict[int, Tank], datagram: bytes) -> None:
    for sample in decode_samples(node.peers[ACTUATOR_ID].link.open_datagram(FEEDBACK, datagram)):
        if (tank := tanks.get(sample.loop_id)) and sample.period > tank.feedback_period:
            (tank.valve,), tank.feedback_period = sample.values, sample.period


def run_sensor(node: Node) -> None:
    tanks = {loop_id: Tank() for loop_id in node.loop_ids}
    # The process before a restart may have sent other readings for the current period.
    period = node.get_period()
    while True:
        for _, datagram in node.receive_datagrams([ACTUATOR_ID], period):
            with contextlib.suppress(InvalidTag, ValueError, struct.error):
                store_feedback(node, tanks, datagram)
        period, period_s = max(node.get_period(), period + 1), node.period_ns / 1e9
        frames = [Sample(loop_id, period, 0, tank.read_channels(period, period_s)) for loop_id, tank in tanks.items()]
        node.send_samples(REPLICA_IDS, FRAMES, period * node.period_ns, frames)


if __name__ == "__main__":
    run_sensor(open_node(SENSOR_ID, __doc__))
