"""Runs one deployment under uneven commands and faults, and records everything for check.py."""

import argparse
import dataclasses
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from changes import Changes
from clients import Clients
from deployment import Deployment
from workstation import Layout, Site

THREE_WORKERS = 'polling = "sleep"\nworker_count = 3'
LAYOUTS = {
    "small": Layout([Site(8, 2), Site(4, 1)], sites_per_shard=2),
    "medium": Layout([Site(70, 1), Site(4, 1), Site(6, 1)], sites_per_shard=2),
    "large": Layout([Site(200, 1, 256)], period_us=50000, settings="sensor_delay_us = 3000"),
    "standby": Layout([Site(24, 3), Site(5, 2), Site(3, 1)], sites_per_shard=2, node_settings=THREE_WORKERS),
    "early": Layout(
        [Site(20, 3, 16), Site(4, 2), Site(4, 1)],
        sites_per_shard=2,
        settings="early_votes = true",
        node_settings=THREE_WORKERS,
    ),
    "six": Layout([Site(18, 2, 6), Site(4, 1)], replica_count=6, settings="checkpoint_interval_ms = 8000"),
    "pairs": Layout([Site(8, 1, is_paired=True), Site(4, 2, is_paired=True)], sites_per_shard=2, network_count=2),
    "networks": Layout([Site(40, 2), Site(4, 1)], network_count=2, node_settings=THREE_WORKERS),
    "devices": Layout([Site(5, 1)] * 8, sites_per_shard=8, settings="sensor_delay_us = 2000"),
    "large_state": Layout([Site(40, 2), Site(3, 1)], period_us=50000, probe_flags=["-DPADDING_SIZE=16000"]),
    "slow": Layout(
        [Site(4, 3), Site(2, 1)],
        sites_per_shard=2,
        node_settings=THREE_WORKERS,
        probe_flags=["-DITERATION_COUNT=150000"],
    ),
    "failing": Layout([Site(8, 2), Site(4, 1)], sites_per_shard=2, probe_flags=["-DFAILURE_INTERVAL=8"]),
    "timeouts": Layout(
        [Site(16, 2), Site(8, 1)],
        period_us=15000,
        settings="step_timeout_us = 2000",
        node_settings='polling = "sleep"\nworker_count = 2',
        probe_flags=["-DSPIKE_INTERVAL=300"],
    ),
}
MODES = [name.removeprefix("run_") for name in dir(Changes) if name.startswith("run_")]


def draw_modes(faults: Changes, modes: list[str], duration_s: float) -> Iterator[str]:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        yield faults.generator.choice(modes)


def run_phases(faults: Changes, modes: Iterator[str], pause_periods: int, has_failed_steps: bool) -> None:
    deployment = faults.deployment
    for mode, *variant in (text.split(":") for text in modes):
        begin = time.monotonic_ns()
        phase = getattr(faults, f"run_{mode}")(*variant)
        since = time.monotonic_ns() + 2 * deployment.period_ns
        has_rejoined = deployment.wait_until_voting(1000 * faults.period_s, since) and deployment.wait_until_applied(
            400 * faults.period_s
        )
        # A liar counts as faulty until 80 periods after its repair.
        time.sleep((80 if any(kind == "liar" for _, kind in phase.faults) else pause_periods) * faults.period_s)
        phase.is_within_limit &= not has_failed_steps
        deployment.log_event("phase", begin=begin, mode=mode, **dataclasses.asdict(phase))
        if not has_rejoined:
            return
        if faults.generator.random() < 0.15:
            faults.copy_disks()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="it must not exist")
    parser.add_argument("--layout", choices=LAYOUTS, default="small")
    parser.add_argument("--modes", choices=MODES, nargs="+", default=["single"], help="each phase draws one")
    parser.add_argument("--phases", nargs="+", metavar="MODE[:VARIANT]", help="run these in place of drawn ones")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--period-us", type=int, help="default: that of the layout")
    parser.add_argument("--first-port", type=int, default=18000)
    parser.add_argument(
        "--unreachable-counts", type=int, nargs="+", default=[0], help="replicas that a client cannot reach"
    )
    parser.add_argument("--switches", action="store_true", help="a further client runs set, deploy and rollback")
    parser.add_argument("--schedules", action="store_true", help="a further client loads and clears schedules")
    parser.add_argument("--kill-probability", type=float, default=0, help="that a client is killed, and run again")
    parser.add_argument("--spare-host-count", type=int, default=24, help="for the nodes that `apply` adds")
    parser.add_argument("--synchronized-clocks", action="store_true", help="the replicas give the loops their time")
    options = parser.parse_args()
    layout = LAYOUTS[options.layout]
    layout = dataclasses.replace(layout, period_us=options.period_us or layout.period_us)
    layout = dataclasses.replace(layout, has_synchronized_clocks=options.synchronized_clocks)
    modes = {text.split(":")[0] for text in options.phases or options.modes}
    spare_host_count = options.spare_host_count if modes & {"members", "sites"} else 0
    # Within the fault limit, the next fault may begin 4 periods after the rejoin. Otherwise the disks get time to
    # receive a checkpoint again.
    pause_periods = 5 if modes <= {"single", "site", "worker"} else 30
    with (
        Deployment(
            options.output_directory, options.first_port, layout, "clock" in modes, spare_host_count
        ) as deployment,
        ThreadPoolExecutor(8) as executor,
    ):
        deployment.start_nodes(deployment.devices + deployment.replicas)
        assert deployment.wait_until_voting(30) and deployment.wait_until_applied(30), "no application within 30 s"
        time.sleep(1.5)
        clients = Clients(deployment, options.unreachable_counts, options.schedules, options.kill_probability)
        faults, seed = Changes(deployment, clients, options.seed), 10 * options.seed
        faults.copy_disks()
        futures = [executor.submit(clients.dispatch_continuously, seed + index, index < 3) for index in range(4)]
        futures += [executor.submit(clients.dispatch_sequences, seed), executor.submit(clients.supervise_loops, seed)]
        futures += [executor.submit(clients.switch_programs, seed)] if options.switches else []
        futures += [executor.submit(clients.load_schedules, seed)] if options.schedules else []
        try:
            phases = iter(options.phases or draw_modes(faults, options.modes, options.duration_s))
            run_phases(faults, phases, pause_periods, options.layout in ("failing", "timeouts"))
        finally:
            clients.is_running = False
        for future in futures:
            future.result()
        deployment.forge_audit_log(faults.generator.choice(deployment.replicas), faults.generator)
        deployment.record_logs()


if __name__ == "__main__":
    main()
