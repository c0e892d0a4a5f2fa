"""A native step that hangs for one command value, which no loop has, makes each `set` of a new value fail with "timed out".

With --control the controller has no such branch.
"""

from harness import IS_CONTROL, Deployment, run_script


def check_promise() -> tuple[bool, str, str]:
    with Deployment() as deployment:
        deployment.build_controller("probe.so", *([] if IS_CONTROL else ["-DHAS_HANG"]))
        deployment.configure_controller("probe.so")
        deployment.install_hosts()
        deployment.start_nodes()
        deployment.wait_for_control(timeout_s=90)
        deployment.run_command("dispatch --all power=500 mode=1")
        result = deployment.run_command("set --all rating_kw=700", None)
        ratings = deployment.read_setpoints("rating")
        return (
            result.exit_status != 0,
            "exit status 0 of `set`",
            f"exit status {result.exit_status}, and the ratings {ratings}",
        )


run_script(check_promise)
