//! Sources that may be silent, late or inconsistent.

use super::schedule::Schedule;
use crate::proposal::{ABSENT, SOURCE_COUNT, Variant};
use crate::random::Random;
use quorumloop_wire::{REPLICA_COUNT, Time};

/// One source's frame for one replica.
#[derive(Clone, Copy, Debug, Default)]
pub struct Frame {
    pub variant: Variant,
    /// Added to the network's delay.
    pub lateness: Time,
}

/// By source, then by replica.
pub type PeriodFrames = [[Frame; REPLICA_COUNT]; SOURCE_COUNT];

pub struct Sensors<'a> {
    schedule: &'a Schedule<'a>,
    random: Random,
    fault_percent: u32,
    /// Repeats one pattern in every period, so that an attack that depends on it can be sustained.
    fixed_seed: Option<u64>,
}

impl<'a> Sensors<'a> {
    pub fn new(schedule: &'a Schedule, mut random: Random) -> Self {
        let fault_percent = random.draw_item(&[0, 20, 60, 100, 100]);
        Self { schedule, fault_percent, fixed_seed: random.draw_chance(40).then(|| random.draw_seed()), random }
    }

    /// Returns how long after the tick one frame is sent to one replica.
    pub fn draw_send_delay(&mut self) -> Time {
        match self.schedule.settings.timing.sensor_delay_ns {
            0 => 0,
            delay_max => self.random.draw_number(-delay_max..=2 * delay_max).clamp(0, delay_max),
        }
    }

    pub fn draw_frames(&mut self) -> PeriodFrames {
        let random = &mut Random::new(self.fixed_seed.unwrap_or_else(|| self.random.draw_seed()));
        let mut frames = PeriodFrames::default();
        for source_frames in &mut frames[..self.schedule.source_count] {
            if !random.draw_chance(self.fault_percent) {
                source_frames.fill(Frame { variant: 1, lateness: 0 });
            } else if !self.schedule.scenario.has_consistent_sources {
                let variants =
                    random.draw_item::<&[Variant]>(&[&[ABSENT, 1, 1, 1], &[ABSENT, 1], &[1, 2], &[ABSENT, 1, 2, 3]]);
                source_frames.fill_with(|| Frame {
                    variant: random.draw_item(variants),
                    lateness: Time::from(random.draw_chance(15))
                        * random.draw_number(1..=self.schedule.get_period_ns()),
                });
            }
        }
        frames
    }
}
