"""After one pause of a correct replica for 2.5 periods, a liar makes every loop of a shard miss every deadline, for as long as it likes.

The hosts are idle, the sources are consistent, and a hop between replicas takes 0.7 of the delay bound. replica3 lies. It sends no
vote, except one well-formed observation of the previous period to replica1 and to replica2, which arrives just before their frames.
Usage: liar_sustains_misses_after_overload.py [--loop-count N] [--period-us N] [--control]
`--control` runs the same liar and the same pause on 32 loops, for which the overload rules do not apply. It needs `cryptography`.
"""

import argparse
import hashlib
import secrets
import signal
import struct
import time

from harness import (
    ACTUATOR,
    BINARY,
    HEADER_SIZE,
    KIND_CLOCK,
    KIND_MESSAGES,
    MONOTONIC_TO_WALL_NS,
    NODES,
    REPLICAS,
    SENSOR,
    Call,
    Deployment,
    run_script,
)
from replica_keys import GROUP_HEADER, TYPE_OBSERVED, ReplicaKeys, get_payload, split_groups

parser = argparse.ArgumentParser()
parser.add_argument("--loop-count", type=int, default=50)
parser.add_argument("--period-us", type=int, default=200000)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
LIAR, RECIPIENTS, PAUSED_REPLICA = "replica3", ["replica1", "replica2"], "replica0"
SAMPLE_HEADER = struct.Struct("<IQBH")
# Twice the time for which the paused replica may count as faulty.
MISS_COUNT_MAX = 100
ATTEMPT_COUNT, OBSERVED_PERIODS = 6, 300


class Liar:
    """It has only the key of replica3, whose process answers the clock requests. It reads only datagrams to that replica."""

    def __init__(self, deployment):
        self.deployment, self.keys, self.challenges = deployment, ReplicaKeys(deployment, LIAR), {}
        # By (period, loop): the readings by source. By loop: the epoch and the period of the last observation of replica1.
        self.frames, self.observations = {}, {}
        self.nonce, self.sent_periods, self.is_lying, self.sent_count = secrets.randbits(95), {}, False, 0

    def store_datagram(self, sender, datagram):
        kind, payload, offset = datagram[1] & 127, get_payload(datagram), 0
        if kind == KIND_CLOCK and sender in REPLICAS:
            self.challenges[sender] = datagram[16:24]
        while kind == 1 and offset < len(payload):
            loop, period, source, size = SAMPLE_HEADER.unpack_from(payload, offset)
            offset += SAMPLE_HEADER.size + size
            self.frames.setdefault((period, loop), {})[source] = payload[offset - size : offset]
        if kind == KIND_MESSAGES and sender == RECIPIENTS[0]:
            for (message_type, first_loop, mask, epoch, _, period, _), _ in split_groups(payload):
                if message_type == TYPE_OBSERVED:
                    self.observations |= {first_loop + bit: (epoch, period) for bit in range(64) if mask >> bit & 1}

    def encode_observation(self, period, loop):
        frames = self.frames.get((period, loop), {})
        mask, readings = sum(1 << source for source in frames), b"".join(frames[source] for source in sorted(frames))
        return (
            bytes([mask]) + hashlib.sha256(struct.pack("<Q", period)[:6] + bytes([128 + mask]) + readings).digest()[:20]
        )

    def send_observations(self, recipient, period):
        """Observes `period` in each slot in which replica1 has not observed."""
        for epoch, previous_period in {slot for slot in self.observations.values() if slot[1] < period}:
            loops = [loop for loop, slot in sorted(self.observations.items()) if slot == (epoch, previous_period)]
            rows = b"".join(self.encode_observation(period, loop) for loop in loops)
            payload = (
                GROUP_HEADER.pack(
                    TYPE_OBSERVED, 0, sum(1 << loop for loop in loops), epoch, previous_period, period, len(rows)
                )
                + rows
            )
            self.nonce, self.sent_count = self.nonce + 1, self.sent_count + 1
            nonce, cause_time = self.nonce.to_bytes(12, "little"), (period + 1) * self.deployment.period_ns
            header = struct.pack(
                "<BBHHH8sQ12s", 1, KIND_MESSAGES, 0, NODES.index(LIAR), 0, self.challenges[recipient], cause_time, nonce
            )
            self.deployment.proxy.deliver_datagram(LIAR, recipient, self.keys.seal_datagram(recipient, header, payload))

    def rewrite_datagram(self, sender, recipient, datagram):
        if recipient == LIAR:
            self.store_datagram(sender, datagram)
        if (sender, recipient) == (ACTUATOR, SENSOR):
            record_feedback(self.deployment, datagram)
        if sender == LIAR and datagram[1] != KIND_CLOCK:
            return []
        if sender == SENSOR and recipient in RECIPIENTS and datagram[1] & 127 == 1 and self.is_lying:
            period = SAMPLE_HEADER.unpack_from(datagram, HEADER_SIZE)[1]
            if self.sent_periods.get(recipient) != period:
                self.sent_periods[recipient] = period
                self.send_observations(recipient, period - 1)
        is_replica_link = sender in REPLICAS and recipient in REPLICAS
        return [(is_replica_link * self.deployment.period_ns * 7 // 100, datagram)]


def record_feedback(deployment, datagram):
    """The simulated actuator node reports each application and each miss to the sensor node. A miss holds the safe value -7."""
    payload, offset = get_payload(datagram), 0
    while offset < len(payload):
        loop, period, _, size = SAMPLE_HEADER.unpack_from(payload, offset)
        setpoints = struct.unpack_from("<16f", payload, offset + SAMPLE_HEADER.size)
        deployment.calls.append(Call(setpoints[0] != -7, loop, time.monotonic_ns(), period, setpoints))
        offset += SAMPLE_HEADER.size + size


def count_final_misses(deployment, since):
    """Returns the misses in a row with which the calls of the median loop end."""
    miss_counts = [0] * deployment.loop_count
    for call in deployment.read_calls(since):
        miss_counts[call.loop] = 0 if call.is_applied else miss_counts[call.loop] + 1
    return sorted(miss_counts)[deployment.loop_count // 2]


def check_promise(is_control):
    with Deployment(options.period_us, 32 if is_control else options.loop_count, has_proxy=True) as deployment:
        liar, longest_miss_count = Liar(deployment), 0
        # The logging sensor device omits one sample in 256, and each omission frees one loop. The simulated one omits none.
        deployment.proxy.rewrite_datagram, deployment.device_binary = liar.rewrite_datagram, BINARY
        deployment.start_site()
        for _ in range(ATTEMPT_COUNT):
            liar.is_lying, started_at = False, time.monotonic_ns()
            deployment.sleep_periods(10)
            quiet_miss_count = sum(
                not call.is_applied for call in deployment.read_calls(started_at + 5 * deployment.period_ns)
            )
            deployment.sleep_periods(1.9 - (time.monotonic_ns() + MONOTONIC_TO_WALL_NS) / deployment.period_ns % 1)
            deployment.signal_nodes([PAUSED_REPLICA], signal.SIGSTOP)
            deployment.sleep_periods(2.5)
            deployment.signal_nodes([PAUSED_REPLICA], signal.SIGCONT)
            liar.is_lying, resumed_at, miss_count = True, time.monotonic_ns(), 0
            deployment.sleep_periods(2)
            while 0 < (last_count := count_final_misses(deployment, resumed_at)) and miss_count < OBSERVED_PERIODS:
                miss_count = max(miss_count, last_count)
                deployment.sleep_periods(2)
            print(
                f"{quiet_miss_count} misses before the pause, and {miss_count} in a row after it; the liar has sent {liar.sent_count} datagrams"
            )
            longest_miss_count = max(longest_miss_count, miss_count)
            if longest_miss_count > MISS_COUNT_MAX:
                break
        print(deployment.run_client("status")[1].splitlines()[-1])
        liar.is_lying, stopped_at = False, time.monotonic_ns()
        resumed_at = deployment.wait_for_application(50)
        print(
            f"control resumed {deployment.count_periods(resumed_at - stopped_at) if resumed_at else 'over 50'} periods after the liar stopped"
        )
    summary = "expected deadlines to be met beside one liar once the paused replica has rejoined"
    return (
        longest_miss_count > MISS_COUNT_MAX,
        f"{summary}; observed {longest_miss_count} missed periods in a row on {deployment.loop_count} loops",
    )


run_script(check_promise)
