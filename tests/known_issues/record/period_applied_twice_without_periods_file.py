"""k74: an actuator applies period numbers twice after the disks have hung before a power loss.

No synchronization of a file returns for 8 s. All hosts then lose power, and boot with unsynchronized clocks that are 1 hour behind.
With --control, the actuator node's disk keeps working.
"""

import time

from harness import IS_CONTROL, Cluster, create_layout, require_condition, run_script


def run_scenario(directory):
    with Cluster(directory, create_layout(), has_own_clocks=True) as cluster:
        cluster.start_all_nodes()
        names = cluster.replicas if IS_CONTROL else cluster.names
        for name in names:
            cluster.set_host_faults(name, sync_delay_ms=60000)
        time.sleep(8)
        cluster.stop_nodes(cluster.names)
        for name in cluster.names:
            cluster.reboot_host(name)
            cluster.set_host_faults(name, sync_delay_ms=0, wall_offset_ns=-3600 * 10**9)
        cluster.start_nodes(cluster.names)
        require_condition(cluster.wait_until_applied(30), "the loops have not resumed")
        time.sleep(2)
        periods = [call.period for call in cluster.list_calls(0, "A")]
    repeated_count = len(periods) - len(set(periods))
    return (
        repeated_count > 0,
        f"expected strictly increasing periods; {repeated_count} of {len(periods)} were applied twice",
    )


run_script(run_scenario)
