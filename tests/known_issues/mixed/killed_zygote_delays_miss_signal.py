"""After the zygote of an actuator node is killed, its worker repeats the controller's warm-up before it signals the next miss.

The controller computes a table of 1.5 s on first use, which the manual allows. The equipment keeps 500 kW without any device call.
With --stop there is no table: the zygote gets SIGSTOP and its step process SIGKILL. With --control no process gets a signal.
"""

import signal
import sys
import time

from harness import (
    IS_CONTROL,
    REPLICAS,
    Deployment,
    list_child_processes,
    require_condition,
    run_script,
    signal_child_process,
)

PERIOD_MS = 20
STOPS_ZYGOTE = "--stop" in sys.argv


def check_promise() -> tuple[bool, str, str]:
    with Deployment(period_us=1000 * PERIOD_MS, logs_device_calls=True) as deployment:
        deployment.build_controller("probe.so", *([] if STOPS_ZYGOTE else ["-DTABLE_DURATION_MS=1500"]))
        deployment.configure_controller("probe.so")
        deployment.install_hosts()
        deployment.start_nodes()
        deployment.wait_for_control(timeout_s=60)
        deployment.run_command("dispatch --all power=500 mode=1")
        node_pid = deployment.processes["actuator0"].pid
        zygote_pids = list_child_processes(node_pid, "step-zygote")
        require_condition(zygote_pids, "actuator0 has no zygote")
        try:
            for zygote_pid in [] if IS_CONTROL else zygote_pids:
                signal_child_process(node_pid, zygote_pid, signal.SIGSTOP if STOPS_ZYGOTE else signal.SIGKILL)
                for pid in list_child_processes(zygote_pid, "step-process") if STOPS_ZYGOTE else []:
                    signal_child_process(zygote_pid, pid, signal.SIGKILL)
            time.sleep(1)
            first_index = len(deployment.read_actuator_calls())
            time.sleep(0.2)
            deployment.stop_nodes(REPLICAS[1:], signal.SIGKILL)
            time.sleep(8 if STOPS_ZYGOTE else 4)
            calls = [call for call in deployment.read_actuator_calls()[first_index:] if call.loop_id == 0]
            times_ns = [call.time_ns for call in calls] + [time.monotonic_ns()]
        finally:
            for zygote_pid in zygote_pids:
                signal_child_process(node_pid, zygote_pid, signal.SIGCONT)
        require_condition(calls, "the device has had no call since the signal")
        gap_ns, index = max(
            (later - earlier, index) for index, (earlier, later) in enumerate(zip(times_ns, times_ns[1:]))
        )
        observed = f"no device call for {gap_ns / 1e6:.0f} ms after power={calls[index].setpoints[0]:g}"
        observed += ", and none since" if index == len(calls) - 1 and gap_ns > 1e9 else ""
        return gap_ns > 25 * PERIOD_MS * 1e6, f"a device call at least every {2 * PERIOD_MS} ms", observed


run_script(check_promise)
