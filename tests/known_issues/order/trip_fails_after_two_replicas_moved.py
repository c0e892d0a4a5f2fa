"""With a file that has the former addresses of 2 replicas, `trip` fails, although the other 2 give it the running configuration.

With --control, the client has the present file.
"""

import argparse
import signal
import subprocess

from harness import BASE_PORT, BINARY, TRIPPED, Deployment, run_test


def test_moved_replicas(arguments: argparse.Namespace) -> tuple[bool, str]:
    with Deployment() as deployment:
        deployment.start_all_nodes()
        deployment.run_successful_client("dispatch", "--all", "tag=5", "latch=0")
        former_path = deployment.write_client_file("former.toml", {})
        if arguments.variant == "edited":
            ports = {"replica0": BASE_PORT + 64, "replica1": BASE_PORT + 72}
            client_path = deployment.write_client_file("edited.toml", ports)
        else:
            for name, port in (("replica0", BASE_PORT + 64), ("replica1", BASE_PORT + 72)):
                deployment.stop_nodes([name], signal.SIGTERM)
                deployment.write_client_file(deployment.path.name, {name: port})
                command = [BINARY, "apply", "--allow-restart", "--config", deployment.path]
                subprocess.run(command, capture_output=True)
                deployment.start_nodes([name])
                deployment.wait_for_applications(100)
                subprocess.run(command, capture_output=True, check=True)
                deployment.wait_for_applications(50)
            client_path = former_path
        client = deployment.run_client("trip", "--all", path=deployment.path if arguments.control else client_path)
        deployment.wait_for_applications(10)
        tag = deployment.list_tags()[-1]
        duration_s = client.ended_at - client.started_at
        is_failed = tag != TRIPPED or client.status != 0
        return (
            is_failed,
            f"expected a confirmed trip; tag={tag}, duration_s={duration_s:.1f}, {client.describe_result()}",
        )


run_test(test_moved_replicas, __doc__, ["outdated", "edited"])
