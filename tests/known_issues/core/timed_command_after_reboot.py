"""Trigger: during a command of 15 s, all replicas reboot with an outage of 8 s and clocks 60 s behind (--control: correct clocks).
Expected: the command expires after 15 s (M6). AUDIT_DEVICES names the binary that build.sh makes."""

import os
import sys
import tempfile
import time

from harness import Deployment

TAG_INDEX, DURATION_S = 13, 15
with tempfile.TemporaryDirectory() as directory:
    with Deployment(
        f"{directory}/run", int(os.environ["BASE_PORT"]), sites=[(1, 1, 64)], period_us=20000, has_clock_offsets=True
    ) as cluster:
        cluster.start_nodes(cluster.names)
        assert cluster.wait_until_voting(30), "no votes within timeout_s=30"
        tag, result = cluster.dispatch_probe([0], duration_ms=1000 * DURATION_S)
        assert result.returncode == 0, result.stderr
        confirmed_at = time.monotonic()
        cluster.stop_nodes(cluster.replicas)
        for name in cluster.replicas:
            cluster.change_boot_id(name)
        cluster.set_clock_offset(cluster.replicas, 0 if "--control" in sys.argv else -60)
        time.sleep(8)
        cluster.start_nodes(cluster.replicas)
        while time.monotonic() < confirmed_at + 40 and (
            (call := cluster.read_last_call("actuator0"))[0] != "A" or call[3][TAG_INDEX] == tag
        ):
            time.sleep(0.02)
        elapsed_s = time.monotonic() - confirmed_at
print(f"expired after elapsed_s={elapsed_s:.1f}, expected {DURATION_S}")
sys.exit(elapsed_s > DURATION_S + 1)
