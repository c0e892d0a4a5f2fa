"""Checks deadlines, rejoin and recovery in each phase of faults."""

import bisect
from itertools import pairwise

from calls import Call
from datagrams import Traffic
from outputs import Output
from record import NEVER, Event, Record
from workstation import find_site


def check_processes(record: Record) -> None:
    failed_stops = [
        event for event in record.select_events("stopped") if event["signal"] == 15 and event["status"] not in (0, -15)
    ]
    leaving_times = {event["node"]: event["time"] for event in record.select_events("leaving")}
    for event in record.select_events("unexpected_exit", "stop_timeout") + failed_stops:
        if event.get("status") != 0 or event["time"] < leaving_times.get(event["node"], NEVER):
            record.report(event["kind"], event["time"], str(event))
    for event in record.select_events("request", "status", "apply", "audit", "telemetry"):
        if event["status"] < 0 and (event["timeout_s"] > 60 or event["status"] != -9):
            record.report("client crashed or hung", event["time"], str(event)[:400])
    for path in record.directory.glob("*.log"):
        for line in path.read_text(errors="replace").splitlines():
            if "panicked" in line:
                record.report("panic", record.end, f"{path.stem}: {line}")


def check_deadlines(record: Record, phase: Event, calls: dict[int, list[Call]]) -> None:
    faulty_names = {name for name, kind in phase["faults"] if kind != "worker_stall"}
    sites = {find_site(name) for name in record.names if name.startswith("actuator") and name not in faulty_names}
    deadlines = [call for loop in calls if record.loop_sites[loop] in sites for call in calls[loop]]
    misses = [call for call in deadlines if call.kind == "M" and call.period not in record.blocked_periods[call.loop]]
    unexplained = [call for call in misses if not record.has_other_delay(call.period, phase)]
    record.counts["deadlines within the fault limit"] += len(deadlines)
    record.counts["misses within the fault limit"] += len(misses)
    record.counts["of those, beside a host stall or a late hop of a correct node"] += len(misses) - len(unexplained)
    if unexplained or record.should_mutate("miss", phase["time"]):
        text = f"{len(unexplained)} misses, first {[(call.loop, call.period) for call in unexplained[:6]]}"
        record.report("miss within the fault limit", phase["begin"], text)


def check_recovery(record: Record, traffic: Traffic, phase: Event, calls: dict[int, list[Call]]) -> None:
    repaired_at, begin = phase["repaired_at"], phase["begin"]

    def count_periods_until(times: list[int]) -> int:
        index = bisect.bisect(times, repaired_at)
        return int((times[index] - repaired_at) // record.period_ns) if index < len(times) else NEVER

    recovery = max(count_periods_until([call.time for call in calls[loop] if call.kind == "A"]) for loop in calls)
    record.counts["longest recovery in periods"] = max(record.counts["longest recovery in periods"], recovery)
    if recovery > 250 or record.should_mutate("recovery", phase["time"]):
        record.report("recovery over 250 periods", begin, f"{recovery} periods")
    if phase["has_resumed"] is False:
        # These two modes can leave a commit that no two replicas can verify without the fourth.
        record.report(
            "three replicas did not resume", begin, "", is_violation=phase["mode"] not in ("lossy", "degraded")
        )
    has_host_stall = any(
        begin < last and first < phase["time"] and last - first > 10 * record.period_ns for first, last in record.stalls
    )
    limit = 50 if phase["is_within_limit"] and not has_host_stall else 250
    for loop in calls:
        # Former members never vote again.
        delays = sorted((count_periods_until(times), replica) for replica, times in traffic.vote_times[loop].items())
        if delays[3][0] >= limit or record.should_mutate("rejoin", phase["time"]):
            record.report("rejoin too long", begin, f"replica{delays[3][1]} loop {loop}: {delays[3][0]} periods")


def check_checkpoint_distances(record: Record, traffic: Traffic, phase: Event, outputs: list[list[Output]]) -> None:
    first_period, last_period = record.get_period(phase["begin"]), record.get_period(phase["time"])
    for loop in (loop for loop in record.loops if record.is_running(loop, phase["begin"], phase["time"])):
        periods = sorted(period for period in traffic.checkpoint_periods[loop] if first_period <= period <= last_period)
        gaps = [range(earlier, later) for earlier, later in pairwise(periods) if later - earlier > 16]
        if any(sum(output.period in gap for output in outputs[loop]) == len(gap) for gap in gaps):
            record.report("checkpoints over 16 periods apart", phase["begin"], f"loop {loop}")


def check_phases(record: Record, traffic: Traffic, calls: dict[int, list[Call]], outputs: list[list[Output]]) -> None:
    times = {loop: [call.time for call in calls[loop]] for loop in record.loops}
    for phase in record.phases:
        record.counts["faults"] += sum(name != "variant" for name, _ in phase["faults"])
        record.counts[f"phases {phase['mode']}"] += 1
        window = {
            loop: calls[loop][bisect.bisect(times[loop], phase["begin"]) : bisect.bisect(times[loop], phase["time"])]
            for loop in record.loops
            if record.is_running(loop, phase["begin"], phase["time"])
        }
        check_recovery(record, traffic, phase, window)
        if phase["is_within_limit"]:
            check_deadlines(record, phase, window)
            check_checkpoint_distances(record, traffic, phase, outputs)
