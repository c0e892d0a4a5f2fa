"""Trigger: model 802 stops answering (not in the control) as the voltage rises to 1.25 pu, with timeout_ms = 3000.
The equipment accepts only 2 connections. Expected: the trip of 0.16 s is written within 2 s."""

from harness import *


class SilentBatteryEquipment(Equipment):
    is_silent, ignored_read_count = False, 0

    def find_failure(self, model_id: int | None, written_point: str | None) -> str | None:
        is_ignored = self.is_silent and model_id == 802 and written_point is None
        self.ignored_read_count += is_ignored
        return NO_RESPONSE if is_ignored else None


equipment = SilentBatteryEquipment().start_server()
equipment.connection_count_max = 2
with Deployment(create_mapping([equipment], "timeout_ms = 3000\nrevert_timeout_s = 10")) as deployment:
    deployment.start_at_power([equipment], 100)
    equipment.is_silent = not IS_CONTROL
    require_precondition(wait_until(lambda: IS_CONTROL or equipment.ignored_read_count >= 2, 10), "no read of 802")
    EVENT_LOOP.call_soon_threadsafe(equipment.set_integer, "701.VL1", 4980)
    exit_with_verdict(wait_until(lambda: not equipment.is_connected(), 2))
