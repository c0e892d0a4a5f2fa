"""While replica1 is down, chrony's default slew on replica0 costs most deadlines for as long as the slew lasts.

With --control, the clock is slewed backwards at the same rate.
"""

import time

from harness import SECOND, Deployment, run_script

SLEW_PPM, DURATION_NS = 83333, 10 * SECOND


def check_promise(is_control: bool) -> tuple[bool, str]:
    with Deployment(20000) as deployment:
        deployment.start_site()
        deployment.dispatch_tag(5)
        deployment.stop_nodes(["replica1"])
        deployment.sleep_periods(25)
        started_at, slew_ppm = time.monotonic_ns(), -SLEW_PPM if is_control else SLEW_PPM
        deployment.set_host("replica0", clock_error_us=0, wall_offset_ns=-slew_ppm * DURATION_NS // 1_000_000)
        deployment.set_host(
            "replica0", slew_start_ns=started_at, slew_end_ns=started_at + DURATION_NS, slew_ppm=slew_ppm
        )
        time.sleep(DURATION_NS / SECOND)
        calls = deployment.read_calls(started_at)
    miss_count = sum(not call.is_applied for call in calls)
    loss_count = sum(int(call.setpoints[14]) & 1 for call in calls if call.is_applied)
    return (
        miss_count > len(calls) // 4,
        f"expected no miss; observed {miss_count} misses and {loss_count} steps with is_state_lost in {len(calls)} calls",
    )


run_script(check_promise)
