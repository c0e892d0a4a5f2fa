"""A snapshot from an earlier trip replaces the actuator node's record of a later one. A second snapshot then gives power without a reset.

The actuator node keeps its process and its disk. With --control, the replicas start only from the second snapshot.
"""

import shutil
import signal

from harness import REPLICAS, Deployment, run_script


def create_snapshot(deployment: Deployment, label: str) -> None:
    deployment.stop_nodes(REPLICAS, signal.SIGTERM)
    for name in REPLICAS:
        shutil.copytree(deployment.get_data_directory(name), deployment.directory / label / name)
    deployment.start_site(REPLICAS)


def start_from_snapshot(deployment: Deployment, label: str) -> None:
    deployment.stop_nodes(REPLICAS)
    for name in REPLICAS:
        deployment.erase_disk(name)
        shutil.copytree(deployment.directory / label / name, deployment.get_data_directory(name))
    deployment.wait_for_application(250, deployment.start_nodes(REPLICAS) + 5 * deployment.period_ns)
    deployment.sleep_periods(20)


def check_promise(is_control: bool) -> tuple[bool, str]:
    with Deployment(20000) as deployment:
        deployment.start_site()
        deployment.confirm_command("trip", "--all")
        create_snapshot(deployment, "tripped")
        deployment.confirm_command("reset", "--all")
        deployment.dispatch_tag(5)
        create_snapshot(deployment, "running")
        deployment.confirm_command("trip", "--all")
        deployment.sleep_periods(20)
        tripped_at = deployment.read_calls()[-1].time
        for label in ["running"] if is_control else ["tripped", "running"]:
            start_from_snapshot(deployment, label)
        tags = {call.tag for call in deployment.read_calls(tripped_at) if call.is_applied}
    return 5 in tags, f"expected no application of tag=5 after the second trip; observed tags={tags}"


run_script(check_promise)
