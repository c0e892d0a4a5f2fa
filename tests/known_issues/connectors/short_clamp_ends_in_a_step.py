"""Trigger: during a ramp, equipment whose writes lag by 0.1 s silently clamps 704.WSet to 200 kW for 1.4 s (control: 8 s).
Expected: the power ramps up afterwards."""

import time

from harness import *


class ClampingEquipment(Equipment):
    limit_kw = 2500

    def write_point(self, name: str, integer: int) -> None:
        if name == "704.WSet":
            EVENT_LOOP.call_later(0.1, super().write_point, name, min(integer, 100 * self.limit_kw))
        else:
            super().write_point(name, integer)


equipment = ClampingEquipment().start_server()
with Deployment(create_mapping([equipment])) as deployment:
    deployment.start_at_power([equipment], 100)
    equipment.limit_kw = 200
    deployment.dispatch_power(2000)
    final_integer = 150_000 if IS_CONTROL else 55_000
    is_reached = wait_until(lambda: equipment.list_writes(0, "704.WSet")[-1][2] >= final_integer, 8)
    require_precondition(is_reached or IS_CONTROL, "the setpoint did not reach 550 kW")
    first_index, equipment.limit_kw = len(equipment.history) - 1, 2500
    time.sleep(0.3)
    peak_kw = max(power_kw for _, power_kw in equipment.history[first_index:])
    print_event(f"{peak_kw} kW within 0.3 s of the end of the clamp")
    exit_with_verdict(peak_kw < 400)
