"""The child process that compiles a node's module is killed once, as by the OOM killer. The node exits with 2, which no unit restarts.

A second start with the same files succeeds, so the failure is transient and needs exit status 75. With --control nothing is killed.
"""

import signal

from harness import (
    IS_CONTROL,
    PROBE_SOURCE,
    Deployment,
    list_child_processes,
    require_condition,
    run_script,
    signal_child_process,
    wait_until,
)  # fmt: skip

# These statements prolong the compilation, so that the signal arrives during it.
STATEMENTS = "".join(
    f"    if (input->values[0] > {1000 + index}) setpoints[3] = setpoints[3] * 1.5f + {index};\n"
    for index in range(3000)
)
SOURCE = PROBE_SOURCE.replace("    setpoints[1] = VERSION;\n", "    setpoints[1] = VERSION;\n" + STATEMENTS)


def check_promise() -> tuple[bool, str, str]:
    with Deployment() as deployment:
        deployment.build_controller("probe.wasm", source=SOURCE)
        deployment.configure_controller("probe.wasm")
        deployment.install_hosts()
        deployment.start_nodes(["actuator0"])
        process = deployment.processes["actuator0"]
        if not IS_CONTROL:
            name = deployment.device_program.rsplit("/", 1)[1][:15]
            pids = wait_until(lambda: list_child_processes(process.pid, name), 10, 0.001)
            require_condition(
                pids and signal_child_process(process.pid, pids[0], signal.SIGKILL), "found no compiler process"
            )
        wait_until(lambda: process.poll() is not None or deployment.read_metrics("actuator0"), 30)
        exit_status, last_line = process.poll(), deployment.read_log_tail("actuator0")
        if exit_status is not None:
            deployment.start_nodes(["actuator0"])
            require_condition(
                wait_until(lambda: deployment.read_metrics("actuator0"), 30), "the second start has failed too"
            )
        return exit_status == 2, "a running node, or exit status 75", f"exit status {exit_status}: {last_line}"


run_script(check_promise)
