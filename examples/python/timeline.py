"""The shard's timeline, as "Clock messages" in docs/wire-format.md specifies it.

All times are nanoseconds. An offset is a time minus the elapsed time.
"""

import time

from wire import ClockMessage

REQUEST_PERIODS, REPORT_PERIODS, CHECKPOINT_PERIODS = 16, 40, 16
ALIGNMENT_MISS_COUNT = 16
CHECKPOINT_AGE_MAX_NS = 2 * 10**9
TIME_MAX_NS = 3 << 60
# Two readings of the clocks differ by less unless the wall clock has stepped.
STEP_MIN_NS = 100_000


def read_elapsed_time() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def read_wall_offset() -> int:
    """Repeats a reading that was interrupted."""
    while True:
        before, wall_time, after = read_elapsed_time(), time.time_ns(), read_elapsed_time()
        if after - before < STEP_MIN_NS // 4:
            return wall_time - after


class Timeline:
    def __init__(self, period_ns: int):
        self.period_ns = period_ns
        self.offset = self.wall_offset = read_wall_offset()

    def read_time(self) -> int:
        if abs((wall_offset := read_wall_offset()) - self.wall_offset) > STEP_MIN_NS:
            self.wall_offset = wall_offset
            self.handle_step()
        return read_elapsed_time() + self.offset

    def handle_step(self) -> None:
        raise NotImplementedError

    def align_offset(self, offset: int) -> int:
        """Returns the lowest offset that has the wall clock's ticks and is at most a quarter period below `offset`."""
        lowest = offset - self.period_ns // 4
        return lowest + (self.wall_offset - lowest) % self.period_ns


class FollowedTimeline(Timeline):
    """A sensor node's side."""

    def __init__(self, period_ns: int):
        super().__init__(period_ns)
        # The lowest and the highest offset that the actuator node's timeline can have.
        self.bounds = (-TIME_MAX_NS, TIME_MAX_NS)
        self.token, self.request_at = 0, 0

    def is_shifted(self) -> bool:
        return self.offset != self.wall_offset

    def handle_step(self) -> None:
        self.request_at = 0
        self.update_offset()

    def update_offset(self) -> None:
        lowest, highest = map(self.align_offset, self.bounds)
        self.offset = max(lowest, min(self.wall_offset, highest))

    def take_request(self) -> ClockMessage | None:
        if (now := read_elapsed_time()) < self.request_at:
            return None
        self.token, self.request_at = now, now + REQUEST_PERIODS * self.period_ns
        return ClockMessage(self.read_time(), self.token)

    def store_message(self, message: ClockMessage) -> None:
        is_answer = message.token == self.token != 0
        bounds = (message.time - read_elapsed_time(), message.time - self.token if is_answer else TIME_MAX_NS)
        lowest, highest = max(bounds[0], self.bounds[0]), min(bounds[1], self.bounds[1])
        self.bounds = (lowest, highest) if lowest <= highest else bounds
        if is_answer or message.token == 0:
            self.token = 0
        if message.token == 0:
            self.request_at = 0
        self.update_offset()


class OwnedTimeline(Timeline):
    """The actuator node's side."""

    def __init__(self, period_ns: int):
        super().__init__(period_ns)
        # By replica: the offset that it asks for, and the elapsed time at which that expires.
        self.reports: dict[int, tuple[int, int]] = {}
        self.needs_announcement, self.miss_count = True, 0

    def has_heard_quorum(self) -> bool:
        return len(self.reports) >= 3

    def set_offset(self, offset: int) -> None:
        self.needs_announcement |= offset != self.offset
        self.offset = offset

    def handle_step(self) -> None:
        now = read_elapsed_time()
        offsets = sorted(offset for offset, expires_at in self.reports.values() if now < expires_at)
        if len(offsets) >= 2:
            limit = offsets[-2] + self.period_ns * 3 // 16
            self.set_offset(max(self.offset, limit - (limit - self.wall_offset) % self.period_ns))

    def store_report(self, replica_id: int, request: ClockMessage) -> None:
        own_time, now, had_quorum = self.read_time(), read_elapsed_time(), self.has_heard_quorum()
        reported_time, delay = request.time, now + self.wall_offset + request.shift - request.time
        if not had_quorum and 0 <= delay <= REPORT_PERIODS * self.period_ns:
            reported_time += delay
        if request.log_period > max(reported_time, own_time) // self.period_ns + 1:
            reported_time = (request.log_period + CHECKPOINT_PERIODS) * self.period_ns + CHECKPOINT_AGE_MAX_NS
        if reported_time < TIME_MAX_NS:
            self.reports[replica_id] = (reported_time - now, now + REPORT_PERIODS * self.period_ns)
        self.needs_announcement |= self.has_heard_quorum() != had_quorum
        self.handle_step()

    def note_miss(self) -> None:
        aligned_offset = self.align_offset(self.offset)
        self.miss_count = 0 if aligned_offset == self.offset else self.miss_count + 1
        if self.miss_count >= ALIGNMENT_MISS_COUNT:
            self.set_offset(aligned_offset)
