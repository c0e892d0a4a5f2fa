"""Trigger: an actuator node has 2 sleeping real-time workers on 1 core, and two replicas pause for 0.15 s, repeatedly.
Expected: the node works again after each pause (C10, C19, E1). The control has 1 worker.
Needs SCHED_FIFO and 2 cores. Run it under taskset: a real-time thread can occupy the highest allowed core for about 5 s."""

from harness import *

*other_cores, actuator_core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, other_cores)
os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(50))


def list_workers(pid):
    return [path for path, thread_name in list_threads(pid) if thread_name.startswith("worker")]


def measure_workers(pid, duration_s):
    """Returns the processor share in percent and the number of voluntary context switches of each worker."""

    def read_counters():
        return [
            (
                sum(map(int, (path / "stat").read_text().rpartition(")")[2].split()[11:13])),
                int(re.search(r"(?m)^voluntary_ctxt_switches:\s+(\d+)", (path / "status").read_text())[1]),
            )
            for path in list_workers(pid)
        ]

    initial_counters = read_counters()
    time.sleep(duration_s)
    return [
        (round((final[0] - initial[0]) / duration_s), final[1] - initial[1])
        for initial, final in zip(initial_counters, read_counters())
    ]


with Deployment(loop_count=4) as site:
    site.config.write_text(
        re.sub(
            r'(?s)(name = "actuator0".*?worker_count = )1',
            rf"\g<1>{1 if IS_CONTROL else 2}",
            site.config.read_text(),
            count=1,
        )
    )
    site.start_nodes(site.names[:-1])
    # RLIMIT_RTTIME makes the kernel kill the node after 10 s of real-time execution without a sleep.
    site.start_process(
        "actuator0",
        [
            "prlimit",
            "--rttime=10000000",
            "taskset",
            "-c",
            str(actuator_core),
            BINARY,
            "actuator",
            "actuator0",
            "--config",
            site.config,
        ],
    )
    pid = site.processes["actuator0"].pid
    site.wait_until_voting()
    assert "real-time priority" in site.read_log("actuator0"), "SCHED_FIFO is not permitted"
    assert all(os.sched_getaffinity(int(path.name)) == {actuator_core} for path in list_workers(pid)), (
        f"a worker's affinity is not core {actuator_core}"
    )
    is_spinning = lambda duration_s: max(measure_workers(pid, duration_s))[0] >= 80
    pause_count, deadline = 0, time.monotonic() + 40
    while time.monotonic() < deadline and not (is_spinning(0.3) and is_spinning(1)):
        site.signal_nodes(REPLICAS[:2], signal.SIGSTOP)
        time.sleep(0.15)
        site.signal_nodes(REPLICAS[:2], signal.SIGCONT)
        pause_count += 1
    count_periods = lambda: sum(
        sum(site.fetch_metric("actuator0", metric)) for metric in ["applied_periods_total", "missed_periods_total"]
    )
    initial_count, usage = count_periods(), measure_workers(pid, 3)
    period_count = count_periods() - initial_count
    site.stop_nodes(["actuator0"])
    print(
        f"after {pause_count} pauses, over 3 s: {period_count:.0f} of 600 loop periods applied or signalled; workers (percent, sleeps): {usage}"
    )
    sys.exit(1 if period_count == 0 and max(usage)[0] >= 80 else 0)
