"""Trigger: the source's frames do not reach replica0, and replica3 claims to have observed a reading that no sensor sent.
Expected (C3, C5, O5; known bug K29): a discarded candidate has no effect: no step fails on a correct replica, and no deadline is missed."""

import argparse
import struct
import sys
import time

from harness import FRAMES, MESSAGES, Deployment, get_kind, get_payload, parse_groups
from stand_in import OBSERVED, PREPARE, READINGS, StandIn, encode_group, encode_input, encode_value

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true", help="forge a reading on which the step succeeds")
parser.add_argument("--hang", action="store_true", help="the step hangs on the forged reading instead of crashing")
parser.add_argument("--iteration-count", type=int, default=100_000)
parser.add_argument("--worker-count", type=int, default=2)
arguments = parser.parse_args()
CORRECT_REPLICAS = ["replica0", "replica1", "replica2"]
FORGED_FRAMES = {0: struct.pack("<f", 0.125 if arguments.control else 4242.0)}

flags = [f"-DITERATION_COUNT={arguments.iteration_count}"] + ["-DHANG"] * arguments.hang
node_settings = {name: {"worker_count": arguments.worker_count} for name in CORRECT_REPLICAS}
with Deployment(controller_source="solver.c", compiler_flags=flags, node_settings=node_settings) as deployment:
    deployment.start_all_nodes()
    deployment.stop_nodes(["replica3"])
    liar, answered_slots = StandIn(deployment, "replica3"), set()

    def filter_datagram(source, destination, datagram):
        if get_kind(datagram) == MESSAGES and destination == "replica3":
            for message_type, _, _, epoch, previous_period, period, _ in parse_groups(get_payload(datagram)):
                if message_type == OBSERVED and previous_period not in answered_slots:
                    answered_slots.add(previous_period)
                    payload = encode_group(PREPARE, epoch, previous_period, encode_value(period, FORGED_FRAMES))
                    payload += encode_group(READINGS, epoch, previous_period, encode_input(period, FORGED_FRAMES))
                    for name in CORRECT_REPLICAS:
                        liar.send_payload(name, payload, fingerprint=datagram[8:16])
        return None if (get_kind(datagram), destination) == (FRAMES, "replica0") else 0

    deployment.proxy.filter_datagram = filter_datagram
    time.sleep(0.5)
    applied_count, missed_count = deployment.count_deadlines(10)
    print("(applied, missed):", (applied_count, missed_count))
    alarmed = [name for name in CORRECT_REPLICAS if deployment.sum_metric(name, r'^alarmed_loops.*"step_failed"')]
    print("correct replicas with the critical alarm step_failed:", alarmed)
    print("self repairs:", [deployment.sum_metric(name, "^self_repairs") for name in CORRECT_REPLICAS])
    print(*[line for line in deployment.read_log("replica1").split("\n") if "step failed" in line][:1])
sys.exit(1 if alarmed or missed_count > applied_count // 10 else 0)
