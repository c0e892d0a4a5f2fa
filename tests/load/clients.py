"""The operators of a run: uneven and concurrent commands, trips, resets and `status`."""

import itertools
import random
import threading
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

from deployment import Deployment

# Only it gets explicit sequence numbers, and it gets nothing else.
SEQUENCE_LOOP = 1
# In a run with schedules, only they get those, and no commands.
SCHEDULE_LOOPS = [2, 3]
# The loops of a confirmed request whose receipts are compared with the disks.
COMPARED_LOOP_COUNT_MAX = 8


class Clients:
    """`unreachable_counts` are the numbers of replicas that a client may be unable to reach.

    `kill_probability` is that of a client being killed within its first 0.6 s.
    """

    def __init__(
        self, deployment: Deployment, unreachable_counts: Sequence[int], has_schedules: bool, kill_probability: float
    ) -> None:
        loop_count = len(deployment.loop_sites)
        self.deployment, self.unreachable_counts, self.is_running = deployment, unreachable_counts, True
        self.hot_loops = [0, loop_count // 2, loop_count - 1]
        self.reserved_loops = [SEQUENCE_LOOP, *SCHEDULE_LOOPS * has_schedules]
        self.permanent_loops = self.hot_loops + self.reserved_loops
        # A command's tag is odd, and that of its fallback is the next even number.
        self.tags = itertools.count(1, 2)
        # The key of the schedules, and of the commands of cold loops.
        self.key, self.kill_probability = "operator", kill_probability
        # The checker needs the order of these requests among revocations, backups and restores.
        self.program_lock, self.schedule_lock = threading.Lock(), threading.Lock()

    @property
    def cold_loops(self) -> list[int]:
        return [loop for loop in self.deployment.loop_names if loop not in self.reserved_loops]

    def send_request(
        self,
        action: str,
        loops: Sequence[int],
        arguments: Sequence[object],
        unreachable: Sequence[str] = (),
        key: str = "operator",
        file: str = "operator",
        **fields: Any,
    ) -> int:
        """Returns the exit status, which is negative if the client was killed."""
        deployment = self.deployment
        arguments = [*arguments, "--loop", ",".join(map(str, loops))]
        arguments += ["--key-file", deployment.directory / f"keys/{key}.key"]
        timeout_s = random.uniform(0, 0.6) if random.random() < self.kill_probability else 180
        result = deployment.run_client(*arguments, unreachable=unreachable, file=file, timeout_s=timeout_s)
        # It includes the incoming and the outgoing member of a replacement.
        disks = [deployment.read_checkpoints(name) for name in list(deployment.hosts) if name.startswith("replica")]
        saved_states = {
            loop: [disk[loop] for disk in disks if loop in disk] for loop in loops[:COMPARED_LOOP_COUNT_MAX]
        }
        deployment.log_event("request", action=action, loops=loops, key=key, disks=saved_states, **result, **fields)
        return int(result["status"])

    def repeat_request(self, action: str, loops: Sequence[int], arguments: Sequence[object], **fields: Any) -> None:
        """Runs a killed client again."""
        while self.send_request(action, loops, arguments, **fields) < 0:
            pass

    def dispatch_command(
        self,
        loops: Sequence[int],
        is_latching: bool = False,
        has_fallback: bool = False,
        unreachable: Sequence[str] = (),
        key: str = "operator",
        file: str = "operator",
        **options: int | None,
    ) -> int:
        """`options` are those of `dispatch` that have a number."""
        tag, options = next(self.tags), {name: value for name, value in options.items() if value is not None}
        arguments: list[object] = ["dispatch", f"tag={tag}", f"latch={int(is_latching)}"]
        arguments += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        arguments += ["--fallback", f"tag={tag + 1},latch=0"] if has_fallback else []
        return self.send_request(
            "dispatch",
            loops,
            arguments,
            unreachable,
            key,
            file,
            tag=tag,
            is_latching=is_latching,
            has_fallback=has_fallback,
            **options,
        )

    def dispatch_continuously(self, seed: int, is_hot: bool) -> None:
        generator, deployment = random.Random(seed), self.deployment
        while self.is_running:
            started_at, cold_loops = time.monotonic(), self.cold_loops
            key = "operator" if is_hot else self.key
            loops = generator.sample(self.hot_loops if is_hot else cold_loops, generator.randint(1, 3))
            if not is_hot and generator.random() < 0.15:
                loops = cold_loops[generator.choice([0, generator.randrange(len(cold_loops))]) :]
            loops, kind, is_timed = sorted(loops), generator.random(), generator.random() < 0.45
            unreachable = generator.sample(deployment.replicas, generator.choice(self.unreachable_counts))
            if kind < 0.03:
                self.repeat_request("trip", loops, ["trip"], unreachable=unreachable, key=key)
            elif kind < 0.08:
                self.send_request("cancel", loops, ["dispatch", "--cancel-pending"], unreachable, key)
            else:
                has_activation = is_hot and generator.random() < 0.2
                self.dispatch_command(
                    loops,
                    is_latching=not is_timed and generator.random() < 0.06,
                    has_fallback=is_timed and generator.random() < 0.3,
                    unreachable=unreachable,
                    key=key,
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
        """Sends increasing sequence numbers, and repeats confirmed, outdated and killed ones."""
        generator, sequence = random.Random(seed), 10
        while self.is_running:
            sequence += 2
            while (status := self.dispatch_command([SEQUENCE_LOOP], sequence=sequence)) < 0:
                pass
            if status == 0:
                self.dispatch_command([SEQUENCE_LOOP], sequence=sequence - generator.choice([0, 1, 4]))
            time.sleep(generator.choice([0, 0.5, 2]))

    def switch_programs(self, seed: int) -> None:
        """Runs `set`, `deploy` and `rollback`, one at a time. The first two give the parameter a new value."""
        generator, labels = random.Random(seed), itertools.count(1)
        while self.is_running:
            cold_loops = self.cold_loops
            loops = sorted(generator.sample(cold_loops, generator.choice([1, 3, len(cold_loops)])))
            label, version = next(labels), generator.choice([1, 2])
            library = self.deployment.directory / ["libprobe.so", "libprobe2.so"][version - 1]
            with self.program_lock:
                if generator.random() < 0.5:
                    self.repeat_request("set", loops, ["set", f"label={label}"], label=label)
                else:
                    arguments = ["deploy", library, f"label={label}"]
                    self.repeat_request("deploy", loops, arguments, label=label, version=version)
                if generator.random() < 0.3:
                    self.send_request("rollback", loops, ["rollback"])
            time.sleep(generator.choice([0, 0.3, 1]) + 0.01)

    def load_schedules(self, seed: int) -> None:
        """Loads schedules whose first row is in the past or the future, and now and then clears them."""
        generator, path = random.Random(seed), self.deployment.directory / "schedule.csv"
        while self.is_running:
            loops = sorted(generator.sample(SCHEDULE_LOOPS, generator.randint(1, 2)))
            steps_s = [generator.choice([1, 1, 1, 2, 3]) for _ in range(generator.choice([0, 3, 30, 30]))]
            times_s = itertools.accumulate(steps_s, initial=int(time.time()) + generator.randint(-3, 6))
            rows = [(time_s, next(self.tags)) for time_s in times_s]
            lines = [f"{datetime.fromtimestamp(time_s, UTC).isoformat()},{tag},0\n" for time_s, tag in rows]
            path.write_text("".join(["time,tag,latch\n", *lines]))
            with self.schedule_lock:
                if generator.random() < 0.1:
                    self.repeat_request("clear", loops, ["schedule", "clear"], key=self.key)
                else:
                    self.repeat_request("load", loops, ["schedule", "load", path], key=self.key, rows=rows)
            time.sleep(generator.choice([0.5, 2, 5]))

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
