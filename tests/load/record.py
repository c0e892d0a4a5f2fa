"""The events of one run of load.py, and the findings about it. Times are nanoseconds on the monotonic clock."""

import bisect
import json
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

NEVER = 1 << 62

Event = dict[str, Any]


class Record:
    """`mutation` names the one way in which the record is falsified, to test the checker."""

    def __init__(self, directory: Path, mutation: str) -> None:
        self.directory, self.mutation = directory, mutation
        lines = (directory / "events.jsonl").read_text().splitlines()
        self.events: list[Event] = sorted(map(json.loads, lines), key=lambda event: event["time"])
        [setup], [end] = self.select_events("setup"), self.select_events("end")
        # The file with which the run has started.
        self.configuration = tomllib.loads(setup["text"])
        self.has_failed_steps = any("FAILURE" in flag for flag in setup["layout"]["probe_flags"])
        self.has_synchronized_clocks: bool = setup["layout"]["has_synchronized_clocks"]
        self.origin: int = setup["time"]
        self.end: int = end["time"]
        self.period_ns: int = setup["period_ns"]
        self.wall_offset_ns: int = setup["wall_offset_ns"]
        # By host and by loop id, with those that `apply` has added or removed.
        self.names: list[str] = [event["name"] for event in self.select_events("node")]
        self.loop_sites: list[int] = [site for event in self.select_events("loops") for site in event["sites"]]
        changes = self.select_events("change")
        # By loop: the change that has added it, and the one that has removed it.
        self.additions = {loop: change for change in changes for loop in change["added"]}
        self.removals = {loop: change for change in changes for loop in change["removed"]}
        self.loops = range(len(self.loop_sites))
        self.delay_bound_ns: int = self.configuration["delay_bound_us"] * 1000
        self.restores = self.select_events("restore")
        self.phases = self.select_events("phase")
        self.phase_begins = [phase["begin"] for phase in self.phases]
        rows = [line.split() for line in (directory / "stalls").read_text().splitlines()]
        self.stalls = sorted((int(row[0]), int(row[1])) for row in rows if len(row) == 3)
        self.stall_max_ns = max((end - begin for begin, end in self.stalls), default=0)
        self.stalled_periods = {
            period
            for begin, end in self.stalls
            if end - begin > self.delay_bound_ns // 3
            for period in range(self.get_period(begin), self.get_period(end) + 1)
        }
        # By period: the nodes that have sent something late.
        self.late_senders: defaultdict[int, set[str]] = defaultdict(set)
        # By loop: the periods in which a device call of its actuator node has blocked it.
        self.blocked_periods: defaultdict[int, set[int]] = defaultdict(set)
        self.counts: Counter[str] = Counter()
        self.violations: defaultdict[str, list[str]] = defaultdict(list)
        self.notes: defaultdict[str, list[str]] = defaultdict(list)

    def select_events(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["kind"] in kinds]

    def get_period(self, time_ns: int) -> int:
        """All clocks are right at the start, and no later step may move the timeline."""
        return (time_ns + self.wall_offset_ns) // self.period_ns

    def is_running(self, loop: int, begin: int, end: int) -> bool:
        """Returns True if `loop` was added before the time `begin`, and its removal has not begun by `end`."""
        addition, removal = self.additions.get(loop), self.removals.get(loop)
        return (not addition or addition["time"] < begin) and (not removal or removal["begin"] > end)

    def has_restore(self, begin: int, end: int) -> bool:
        return any(restore["begin"] < end and begin < restore["time"] for restore in self.restores)

    def has_offered_time(self, epoch: int, period: int) -> bool:
        """Returns True if synchronized replicas have had the time to give a loop their UTC. They try once a second."""
        return self.has_synchronized_clocks and period - epoch > self.count_periods(5000)

    def count_periods(self, duration_ms: int) -> int:
        return -(-duration_ms * 10**6 // self.period_ns)

    def find_phase(self, time_ns: int) -> Event:
        if self.phases and self.phases[0]["begin"] <= time_ns <= self.phases[-1]["time"]:
            return self.phases[bisect.bisect(self.phase_begins, time_ns) - 1]
        return {"faults": [], "is_within_limit": False, "begin": self.origin}

    def has_other_delay(self, period: int, phase: Event) -> bool:
        """Returns True if the host has stalled, or a correct node has sent late, in `period` or the 2 before it."""
        faulty_names = {name for name, _ in phase["faults"]}
        return any(
            self.late_senders[other] - faulty_names or other in self.stalled_periods
            for other in range(period - 2, period + 1)
        )

    def report(self, rule: str, time_ns: int, text: str, is_violation: bool = True) -> None:
        """What is no violation is a note: behaviour that the promises exclude."""
        faults = str(self.find_phase(time_ns)["faults"])[:150]
        (self.violations if is_violation else self.notes)[rule].append(
            f"t={(time_ns - self.origin) / 1e9:.3f} {faults} {text}"
        )

    def should_mutate(self, name: str, time_ns: int) -> bool:
        """Returns True once for the requested mutation, after the first third of the run."""
        is_due = name == self.mutation and time_ns > (2 * self.origin + self.end) // 3
        self.mutation = "" if is_due else self.mutation
        return is_due
