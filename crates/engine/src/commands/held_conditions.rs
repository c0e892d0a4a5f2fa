//! Keeps a controller's short condition published until the log, `status` and a scrape of the metrics have seen it.

use quorumloop_controller::CONDITION_COUNT_MAX;
use quorumloop_wire::Time;

/// From its start, a condition is published for at least this long.
const PUBLICATION_DURATION: Time = 30_000_000_000;
/// That time if an operator's command, such as a reset, ends the condition. The alarm log is updated more often.
const RESET_PUBLICATION_DURATION: Time = 1_000_000_000;

pub(super) struct HeldConditions {
    /// Of the last state.
    mask: u64,
    published_mask: u64,
    /// When a condition last started again while it was still published, or 0.
    pub recurred_at: Time,
    /// By condition.
    held_until: [Time; CONDITION_COUNT_MAX],
}

impl HeldConditions {
    pub fn new() -> Self {
        Self { mask: 0, published_mask: 0, recurred_at: 0, held_until: [0; _] }
    }

    /// Takes the `mask` of the state at `time`, and returns the one to publish.
    pub fn update_mask(&mut self, mask: u64, time: Time, has_new_command: bool) -> u64 {
        let previous_mask = std::mem::replace(&mut self.mask, mask);
        if mask == previous_mask && mask == self.published_mask {
            return mask;
        }
        if mask & !previous_mask & self.published_mask != 0 {
            self.recurred_at = time;
        }
        self.published_mask |= mask;
        for (index, held_until) in self.held_until.iter_mut().enumerate() {
            let [has_held, holds] = [previous_mask, mask].map(|mask| mask >> index & 1 == 1);
            if holds && !has_held {
                *held_until = time.saturating_add(PUBLICATION_DURATION);
            } else if has_held && !holds && has_new_command {
                *held_until -= PUBLICATION_DURATION - RESET_PUBLICATION_DURATION;
            }
            if !holds && time >= *held_until {
                self.published_mask &= !(1 << index);
            }
        }
        self.published_mask
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_start_of_a_published_condition_is_a_recurrence() {
        let mut conditions = HeldConditions::new();
        for (time, mask, expected) in [(1, 0b01, 0), (2, 0b10, 0), (3, 0b11, 3), (4, 0b11, 3)] {
            conditions.update_mask(mask, time, false);
            assert_eq!(conditions.recurred_at, expected, "{time}");
        }
    }

    #[test]
    fn a_condition_is_published_for_30_seconds_from_its_start_or_for_1_second_if_a_command_ends_it() {
        let mut conditions = HeldConditions::new();
        for (time_ms, mask, has_new_command, expected) in [
            (0, 0b111, false, 0b111),
            (100, 0b110, false, 0b111),
            (200, 0b100, true, 0b111),
            (1000, 0b100, true, 0b101),
            (29_999, 0b100, false, 0b101),
            (30_000, 0b100, false, 0b100),
            (30_001, 0, false, 0),
        ] {
            assert_eq!(conditions.update_mask(mask, time_ms * 1_000_000, has_new_command), expected, "{time_ms}");
        }
    }
}
