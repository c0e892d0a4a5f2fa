"""Trigger: a scale factor changes between a read and a write; a function is disabled at the panel; the sensor node restarts on a frozen 802.Hb.
Expected: no wrong write, the function stays disabled, and no power on frozen readings. --control leaves each trigger out."""

import signal
import time

from harness import *


class ChangingEquipment(Equipment):
    is_scale_change_due, frozen_heartbeat = False, None

    def update_status(self):
        super().update_status()
        if self.frozen_heartbeat is not None:
            self.set_integer("802.Hb", self.frozen_heartbeat)

    def find_failure(self, model_id, written_point):
        if self.is_scale_change_due and written_point == "704.WSet":
            self.is_scale_change_due = False
            self.set_integer("704.WSet", self.get_integer("704.WSet") // 10)
            self.set_integer("704.WSet_SF", 2)


def find_peak_kw(since):
    return max([power_kw for at, power_kw in equipment.history if at >= since] + [equipment.power_kw])


equipment = ChangingEquipment().start_server()
with Deployment(create_mapping([equipment])) as deployment:
    deployment.start_at_power([equipment], 500)
    started_at, equipment.is_scale_change_due = time.monotonic(), not IS_CONTROL
    time.sleep(6)
    scaled_peak_kw = find_peak_kw(started_at)
    print_event(
        f"scale factor: {[(round(at - started_at, 2), power_kw) for at, power_kw in equipment.history if at >= started_at][:3]}"
    )
    started_at = time.monotonic()
    if not IS_CONTROL:
        EVENT_LOOP.call_soon_threadsafe(equipment.set_integer, "704.WSetEna", 0)
    time.sleep(7)
    is_enabled_again = not IS_CONTROL and equipment.power_kw > 0
    print_event(f"disabled function: {equipment.power_kw} kW after 7 s")
    equipment.frozen_heartbeat = equipment.get_integer("802.Hb")
    require_precondition(wait_until(lambda: equipment.power_kw == 0, 6), "the site stands by on a frozen heartbeat")
    time.sleep(2)
    started_at = time.monotonic()
    if not IS_CONTROL:
        deployment.stop_nodes(["sensor0"], signal.SIGTERM)
        deployment.start_nodes(["sensor0"])
    time.sleep(6)
    print_event(f"frozen heartbeat: up to {find_peak_kw(started_at)} kW")
    exit_with_verdict(scaled_peak_kw < 520 and not is_enabled_again and find_peak_kw(started_at) == 0)
