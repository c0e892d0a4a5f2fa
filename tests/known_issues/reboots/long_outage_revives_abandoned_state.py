"""A certificate of an abandoned timeline undoes a confirmed command, although all four replicas start together.

The setup is that of core-1, with clocks that were 20 s ahead. The power loss lasts until the wall clock has passed the certificate.
With --lost-disks, three replicas are reinstalled while replica3 is down, and no datagram is dropped.
With --control, the power returns at once, so the certificate is still ahead.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from harness import KIND_CHECKPOINTS, NODES, REPLICAS, SECOND, Deployment, SetupError, run_script

UPTIME_NS, LEAD_S = SECOND // 2, 20


def require_application(deployment: Deployment, step: str) -> None:
    if not deployment.wait_for_application(600):
        raise SetupError(f"no setpoints were applied {step}")


def abandon_epoch_beside_faulty_replica(deployment: Deployment, wall_offset_ns: int) -> Path:
    proxy, old_disk = deployment.proxy, deployment.directory / "replica3.old"
    deployment.start_site()
    deployment.dispatch_tag(5)
    deployment.stop_nodes(REPLICAS)
    signers = set()

    def drop_after_first_signature(sender: str, recipient: str, datagram: bytes) -> list[tuple[int, bytes]]:
        if datagram[1] == KIND_CHECKPOINTS:
            signers.add(sender)
        return [] if signers and sender == "replica3" else [(0, datagram)]

    proxy.rewrite_datagram = drop_after_first_signature
    for name in REPLICAS[1:]:
        deployment.reboot_host(name, wall_offset_ns, UPTIME_NS, is_synchronized=False)
    deployment.start_nodes(REPLICAS[1:])
    deadline = time.monotonic() + 20
    while len(signers) < 3:
        if time.monotonic() > deadline:
            raise SetupError(f"only {signers} signed a RESET")
        deployment.sleep_periods(1)
    deployment.sleep_periods(30)
    deployment.stop_nodes(["replica3"], signal.SIGTERM)
    shutil.move(deployment.get_data_directory("replica3"), old_disk)
    proxy.rewrite_datagram = None
    deployment.signal_nodes(["replica2"], signal.SIGSTOP)
    deployment.reboot_host("replica3", 0, UPTIME_NS)
    deployment.start_nodes(["replica0", "replica3"])
    require_application(deployment, "after replica0 and replica3 returned")
    deployment.signal_nodes(["replica2"], signal.SIGCONT)
    if not deployment.wait_for_votes(REPLICAS, 600):
        raise SetupError("replica2 has not rejoined")
    for name in REPLICAS:
        deployment.set_host(name, wall_offset_ns=0, clock_error_us=100)
    return old_disk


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
    abandon_epoch = (
        abandon_epoch_by_reinstallation if "--lost-disks" in sys.argv else abandon_epoch_beside_faulty_replica
    )
    with Deployment(20000, has_proxy=True) as deployment:
        old_disk = abandon_epoch(deployment, LEAD_S * SECOND)
        print(deployment.dispatch_tag(6))
        time.sleep(1)
        deployment.stop_nodes(REPLICAS)
        if old_disk:
            deployment.erase_disk("replica3")
            shutil.move(old_disk, deployment.get_data_directory("replica3"))
        time.sleep(1 if is_control else LEAD_S + 1)
        for name in REPLICAS:
            deployment.reboot_host(name, 0, UPTIME_NS)
        started_at = deployment.start_nodes(REPLICAS)
        require_application(deployment, "after the power loss")
        deployment.sleep_periods(200)
        tags = {call.tag for call in deployment.read_calls(started_at) if call.is_applied}
        print(deployment.run_client("status")[1].splitlines()[-1])
    return 5 in tags, f"expected the confirmed tag=6 after the power loss; observed tags={tags}"


run_script(check_promise)
