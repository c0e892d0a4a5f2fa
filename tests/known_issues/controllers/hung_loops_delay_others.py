"""Trigger: one step of each of 48 loops blocks on all replicas, in the same period. --control does that in 1 loop.
Expected: the 2 other loops miss no deadline (S5)."""

from harness import *

with Deployment(loop_count=50, period_us=10000) as site:
    site.start_nodes(site.names)
    assert site.wait_until_applied(), "the loops did not start"
    hung_period = site.get_period() + 20
    for loop in range(1 if IS_CONTROL else 48):
        site.set_fault(REPLICAS, loop, BLOCK, hung_period, hung_period, amount=10**9)
    site.sleep_until_period(hung_period + 50)
    assert site.wait_until_applied(timeout_s=60), "the loops did not resume"
    miss_count = sum(
        row.loop >= 48 and row.logged_period > hung_period and row.setpoints[0] < 0 for row in site.read_rows()
    )
    print(f"misses of the 2 other loops: {miss_count}")
    sys.exit(1 if miss_count else 0)
