"""A certificate of an abandoned timeline undoes a confirmed command, if its replica starts beside only two others.

The clocks were 20 s ahead, and three replicas are then reinstalled while replica3 is down. A later power loss lasts until the
wall clock has passed the certificate, and replica2 stays off. With --control, it starts too.
"""

import time

from harness import NODES, REPLICAS, SECOND, Deployment, SetupError, run_script

UPTIME_NS, LEAD_S = SECOND // 2, 20


def require_application(deployment: Deployment, step: str) -> None:
    if not deployment.wait_for_application(600):
        raise SetupError(f"no setpoints were applied {step}")


def abandon_epoch_by_reinstallation(deployment: Deployment, wall_offset_ns: int) -> None:
    for name in NODES:
        deployment.reboot_host(name, wall_offset_ns, UPTIME_NS, is_synchronized=False)
    deployment.start_site()
    deployment.dispatch_tag(5)
    deployment.stop_nodes(NODES)
    for name in NODES:
        deployment.reboot_host(name, 0, UPTIME_NS)
        if name != "replica3":
            deployment.erase_disk(name)
    deployment.start_site([name for name in NODES if name != "replica3"])


def check_promise(is_control: bool) -> tuple[bool, str]:
    with Deployment(20000, has_proxy=True) as deployment:
        abandon_epoch_by_reinstallation(deployment, LEAD_S * SECOND)
        print(deployment.dispatch_tag(6))
        time.sleep(1)
        deployment.stop_nodes(REPLICAS)
        time.sleep(LEAD_S + 1)
        for name in REPLICAS:
            deployment.reboot_host(name, 0, UPTIME_NS)
        started_at = deployment.start_nodes([name for name in REPLICAS if is_control or name != "replica2"])
        require_application(deployment, "after the power loss")
        deployment.sleep_periods(200)
        tags = {call.tag for call in deployment.read_calls(started_at) if call.is_applied}
        print(deployment.run_client("status")[1].splitlines()[-1])
    return 5 in tags, f"expected the confirmed tag=6 after the power loss; observed tags={tags}"


run_script(check_promise)
