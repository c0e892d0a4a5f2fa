"""Trigger: two loops reach one piece of equipment without a serial number or energy counters at two addresses
(control: two pieces).
Expected: `check-sunspec` refuses two writers of one point."""

import asyncio

from harness import *

first, second = Equipment().start_server(), Equipment(BASE_PORT + 91)
server = asyncio.start_server((second if IS_CONTROL else first).serve_client, "127.0.0.1", second.port)
asyncio.run_coroutine_threadsafe(server, EVENT_LOOP).result(10)
with Deployment(create_mapping([first, second]), loop_count=2, period_us=500_000) as deployment:
    status, text = deployment.run_command("check-sunspec")
    print_event(text)
    exit_with_verdict((status == 0) == IS_CONTROL)
