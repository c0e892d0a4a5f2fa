"""Trigger: while the gateway holds the battery disconnected, a person disconnects it at the panel (control: selects local control).
Expected: the gateway does not reconnect it. Cessation stands in for a trip, which would take 300 s to clear."""

import re

from harness import *

equipment = Equipment().start_server()
mapping = re.sub(
    r"(?ms)^switch_status = .*?^\]",
    "switch_status = { constant = 3 }",
    create_mapping([equipment], "interval_ms = 100"),
)
with Deployment(mapping.replace("3 = 2 }", "2 = 2, 3 = 2 }"), period_us=200_000) as deployment:
    deployment.start_at_power([equipment], 100)
    EVENT_LOOP.call_soon_threadsafe(equipment.set_integer, "701.VL1", 4500)
    require_precondition(wait_until(lambda: not equipment.is_connected(), 10), "the gateway did not disconnect")
    EVENT_LOOP.call_soon_threadsafe(equipment.set_integer, *(("802.LocRemCtl", 1) if IS_CONTROL else ("802.SetOp", 2)))
    EVENT_LOOP.call_soon_threadsafe(equipment.set_integer, "701.VL1", 3984)
    exit_with_verdict(not wait_until(equipment.is_connected, 20))
