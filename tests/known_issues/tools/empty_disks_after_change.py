"""Trigger: three hosts are replaced while all nodes are stopped (`replace`, empty disks); replica3 keeps its disk.
Expected: control resumes with the confirmed command. With --control the same disks are empty, and no key changes."""

from harness import *


def detect_bug() -> bool:
    with Deployment() as deployment:
        deployment.start_all_nodes()
        deployment.wait_until_healthy()
        deployment.dispatch_power("site0/0", 200)
        deployment.stop_all_nodes()
        emptied_replicas = deployment.list_replicas()[:3]
        for name in emptied_replicas:
            shutil.rmtree(deployment.data_directory / name)
        if not IS_CONTROL:
            for name in emptied_replicas:
                deployment.run_command("replace", name).check_returncode()
        # replica3 starts first, so that the replicas with empty disks never form a quorum without it.
        deployment.start_all_nodes(["replica0", "replica1", "replica2"])
        time.sleep(0.5)
        deployment.start_nodes(emptied_replicas)
        is_controlled = deployment.wait_until_controlled(15)
        deployment.print_status()
        print("controlled within 15 s:", is_controlled)
        return not is_controlled or deployment.fetch_commanded_power(0) != 200


run_case(detect_bug)
