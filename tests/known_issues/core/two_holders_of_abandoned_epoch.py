"""A liar and one intact disk undo a confirmed command, with at most one faulty replica in each boot.

Boot 1: the clocks are 1 h ahead, replica2 is down, and fsync fails on replica0 and replica1, so only replica3 saves the epoch.
Boot 2: the clocks are right, replica3 is down, and all disks work. The others confirm tag=6.
Boot 3: all four start. replica2 lies by presenting replica3's certificate, which every peer is sent, as its own.
With --control, replica2 does not lie.
"""

import errno
import shutil
import time

from harness import ACTUATOR, HOUR, REPLICAS, SECOND, Deployment, SetupError, run_script


def boot_replicas(deployment: Deployment, names: list[str], wall_offset_ns: int) -> int:
    """Returns the time of the boot."""
    for name in names:
        deployment.reboot_host(name, wall_offset_ns, 20 * SECOND)
    return deployment.start_nodes(names)


def check_promise(is_control: bool) -> tuple[bool, str]:
    with Deployment(20000) as deployment:
        deployment.start_site()
        deployment.dispatch_tag(5)
        deployment.stop_nodes([*REPLICAS, ACTUATOR])
        for name in REPLICAS[:2]:
            deployment.set_host(name, sync_errno=errno.EIO)
        boot_replicas(deployment, [*REPLICAS[:2], "replica3"], HOUR)
        time.sleep(6)
        deployment.stop_nodes(REPLICAS)
        for name in REPLICAS[:2]:
            deployment.set_host(name, sync_errno=0)
        boot_replicas(deployment, REPLICAS[:3], 0)
        deployment.start_site([ACTUATOR])
        print(deployment.dispatch_tag(6))
        deployment.stop_nodes(REPLICAS)
        if not is_control:
            shutil.copy(
                deployment.get_data_directory("replica3") / "checkpoints", deployment.get_data_directory("replica2")
            )
        booted_at = boot_replicas(deployment, REPLICAS, 0)
        if not deployment.wait_for_application(600):
            raise SetupError("no setpoints were applied after boot 3")
        deployment.sleep_periods(200)
        tags = {call.tag for call in deployment.read_calls(booted_at) if call.is_applied}
        print(deployment.run_client("status")[1].splitlines()[-1])
    return 5 in tags, f"expected the confirmed tag=6 after boot 3; observed tags={tags}"


run_script(check_promise)
