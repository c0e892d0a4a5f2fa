"""The operators of a run: uneven and concurrent commands, trips, resets and `status`."""

import itertools
import random
import time
from collections.abc import Sequence
from typing import Any

from deployment import Deployment

# Only it gets explicit sequence numbers, and it gets nothing else.
SEQUENCE_LOOP = 1
# The loops of a confirmed request whose receipts are compared with the disks.
COMPARED_LOOP_COUNT_MAX = 8


class Clients:
    """`unreachable_counts` are the numbers of replicas that a client may be unable to reach."""

    def __init__(self, deployment: Deployment, unreachable_counts: Sequence[int]) -> None:
        loop_count = len(deployment.loop_sites)
        self.deployment, self.unreachable_counts, self.is_running = deployment, unreachable_counts, True
        self.hot_loops = [0, loop_count // 2, loop_count - 1]
        self.cold_loops = [loop for loop in range(loop_count) if loop != SEQUENCE_LOOP]
        # A command's tag is odd, and that of its fallback is the next even number.
        self.tags = itertools.count(1, 2)

    def send_request(
        self,
        action: str,
        loops: Sequence[int],
        arguments: Sequence[object],
        unreachable: Sequence[str] = (),
        **fields: Any,
    ) -> bool:
        result = self.deployment.run_client(*arguments, "--loop", ",".join(map(str, loops)), unreachable=unreachable)
        disks = [self.deployment.read_checkpoints(name) for name in self.deployment.replicas]
        saved_states = {
            loop: [disk[loop] for disk in disks if loop in disk] for loop in loops[:COMPARED_LOOP_COUNT_MAX]
        }
        self.deployment.log_event("request", action=action, loops=loops, disks=saved_states, **result, **fields)
        return bool(result["status"] == 0)

    def dispatch_command(
        self,
        loops: Sequence[int],
        is_latching: bool = False,
        has_fallback: bool = False,
        unreachable: Sequence[str] = (),
        **options: int | None,
    ) -> bool:
        """`options` are those of `dispatch` that have a number."""
        tag, options = next(self.tags), {key: value for key, value in options.items() if value is not None}
        arguments: list[object] = ["dispatch", f"tag={tag}", f"latch={int(is_latching)}"]
        arguments += [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
        arguments += ["--fallback", f"tag={tag + 1},latch=0"] if has_fallback else []
        return self.send_request(
            "dispatch",
            loops,
            arguments,
            unreachable,
            tag=tag,
            is_latching=is_latching,
            has_fallback=has_fallback,
            **options,
        )

    def dispatch_continuously(self, seed: int, is_hot: bool) -> None:
        generator, deployment = random.Random(seed), self.deployment
        while self.is_running:
            started_at = time.monotonic()
            loops = generator.sample(self.hot_loops if is_hot else self.cold_loops, generator.randint(1, 3))
            if not is_hot and generator.random() < 0.15:
                loops = self.cold_loops[generator.choice([0, generator.randrange(len(self.cold_loops))]) :]
            loops, kind, is_timed = sorted(loops), generator.random(), generator.random() < 0.45
            unreachable = generator.sample(deployment.replicas, generator.choice(self.unreachable_counts))
            if kind < 0.03:
                self.send_request("trip", loops, ["trip"], unreachable)
            elif kind < 0.08:
                self.send_request("cancel", loops, ["dispatch", "--cancel-pending"], unreachable)
            else:
                has_activation = is_hot and generator.random() < 0.2
                self.dispatch_command(
                    loops,
                    is_latching=not is_timed and generator.random() < 0.06,
                    has_fallback=is_timed and generator.random() < 0.3,
                    unreachable=unreachable,
                    duration_ms=generator.choice([100, 700, 3000, 20000]) if is_timed else None,
                    activation_period=(time.time_ns() // deployment.period_ns // 16 + 2) * 16
                    if has_activation
                    else None,
                    delay_ms=None if has_activation else generator.choice([None, None, 1, 1, 1500]),
                )
            # A refusal takes no time, so a tripped loop would otherwise get most requests, and further trips.
            duration_min_s = generator.choice([0.3, 0.3, 0.5] if is_hot else [0.3, 0.6, 1.3])
            time.sleep(max(0, started_at + duration_min_s - time.monotonic()))

    def dispatch_sequences(self, seed: int) -> None:
        """Sends increasing sequence numbers, and repeats confirmed and outdated ones."""
        generator, sequence = random.Random(seed), 10
        while self.is_running:
            sequence += 2
            if self.dispatch_command([SEQUENCE_LOOP], sequence=sequence):
                self.dispatch_command([SEQUENCE_LOOP], sequence=sequence - generator.choice([0, 1, 4]))
            time.sleep(generator.choice([0, 0.5, 2]))

    def switch_programs(self, seed: int) -> None:
        """Runs `set`, `deploy` and `rollback`, one at a time. The first two give the parameter a new value."""
        generator, labels = random.Random(seed), itertools.count(1)
        while self.is_running:
            loops = sorted(generator.sample(self.cold_loops, generator.choice([1, 3, len(self.cold_loops)])))
            label, version = next(labels), generator.choice([1, 2])
            library = self.deployment.directory / ["libprobe.so", "libprobe2.so"][version - 1]
            if generator.random() < 0.5:
                self.send_request("set", loops, ["set", f"label={label}"], label=label)
            else:
                self.send_request("deploy", loops, ["deploy", library, f"label={label}"], label=label, version=version)
            if generator.random() < 0.3:
                self.send_request("rollback", loops, ["rollback"])
            time.sleep(generator.choice([0, 0.3, 1]))

    def supervise_loops(self, seed: int) -> None:
        """Reads `status`, and now and then resets the tripped loops and gives the time to those that wait for it."""
        generator = random.Random(seed)
        while self.is_running:
            groups = (self.deployment.record_status()["output"] or {}).get("commands", [])
            for action, key in (("reset", "is_tripped"), ("set-time", "is_time_unknown")):
                loops = sorted(loop for group in groups if group[key] for loop in group["loops"])
                if loops and generator.random() < 0.6:
                    self.send_request(action, loops, [action])
            time.sleep(0.5)
