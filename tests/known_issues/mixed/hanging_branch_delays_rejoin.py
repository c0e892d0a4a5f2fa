"""A native step that hangs for one command value, which no loop has, delays each start of a replica by seconds.

The synthetic steps of the warm-up reach that branch. With --control the controller has no such branch.
"""

import signal
import time

from harness import IS_CONTROL, Deployment, require_condition, run_script, wait_until

PERIOD_S = 0.02


def check_promise() -> tuple[bool, str, str]:
    with Deployment(period_us=int(PERIOD_S * 1e6)) as deployment:
        deployment.build_controller("probe.so", *([] if IS_CONTROL else ["-DHAS_HANG"]))
        deployment.configure_controller("probe.so")
        deployment.install_hosts()
        deployment.start_nodes()
        deployment.wait_for_control(timeout_s=90)
        deployment.run_command("dispatch --all power=500 mode=1")
        deployment.stop_nodes(["replica3"], signal.SIGKILL)
        require_condition(
            wait_until(lambda: not deployment.is_controlled(), 10), "replica3 is still voting after SIGKILL"
        )
        started_at = time.monotonic()
        deployment.start_nodes(["replica3"])
        # A replica serves its metrics only after it has started its workers, so this is a lower bound of the rejoin.
        require_condition(
            wait_until(lambda: deployment.read_metrics("replica3"), 60, PERIOD_S), "replica3 has not started in 60 s"
        )
        period_count = (time.monotonic() - started_at) / PERIOD_S
        deployment.wait_for_control()
        return (
            period_count > 100,
            "a rejoin within 50 periods",
            f"replica3 has started its workers after {period_count:.0f} periods",
        )


run_script(check_promise)
