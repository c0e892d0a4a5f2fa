//! The table `[random_faults]`: faults of every kind throughout a run, on one replica at a time.
//!
//! A recording stores only the table, so the schedule that a seed yields is part of the recording format.

use crate::ranges::{Checked, DURATION_MS_MAX, convert_time};
use crate::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FAULT_COUNT_MAX: Time = 100_000;
/// Clock steps are 1 us times a power of two, up to 72 minutes.
const CLOCK_STEP_EXPONENT_COUNT: u64 = 33;
/// This replica is never killed, so that a leak would show in its memory.
const LONG_LIVED_REPLICA: usize = 0;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RandomFaultsTable {
    longest_ms: f64,
    gap_ms: f64,
}

impl Default for RandomFaultsTable {
    fn default() -> Self {
        Self { longest_ms: 1000.0, gap_ms: 1000.0 }
    }
}

#[derive(Clone)]
enum Choice {
    /// The replica is killed, and restarts on this disk.
    Crash(Disk),
    Partition,
    ClockStep,
    Plain(FaultKind),
}

const CHOICES: [Choice; 16] = [
    Choice::Crash(Disk::Intact),
    Choice::Crash(Disk::Empty),
    Choice::Crash(Disk::Old),
    Choice::Crash(Disk::Corrupt),
    Choice::Partition,
    Choice::ClockStep,
    Choice::Plain(FaultKind::Pause),
    Choice::Plain(FaultKind::Equivocate { variant_count: 3, withholds_commits: false, focus_loop_count: None }),
    Choice::Plain(FaultKind::FalseOutput),
    Choice::Plain(FaultKind::FalseCheckpoint),
    Choice::Plain(FaultKind::Withhold),
    Choice::Plain(FaultKind::DelayVotes),
    Choice::Plain(FaultKind::Flood { rate_per_s: 100e3 }),
    Choice::Plain(FaultKind::Replay),
    Choice::Plain(FaultKind::CorruptState { interval_periods: None }),
    Choice::Plain(FaultKind::PanicStep),
];

/// Hashes a counter. Unlike a library's generator, a specified hash gives the same numbers in every version.
struct Generator {
    seed: u64,
    draw_count: u64,
}

impl Generator {
    fn draw_below(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed) % limit
    }

    fn draw_index(&mut self, indexes: Range<usize>) -> usize {
        indexes.start + self.draw_below(indexes.len() as u64) as usize
    }
}

impl Scenario {
    /// A gap precedes the first fault and follows each one. Every kind occurs once before any occurs again.
    pub(crate) fn draw_random_faults(&self, table: RandomFaultsTable) -> Checked<Vec<Fault>> {
        if self.is_unreplicated() {
            return Err("execution = \"unreplicated\" tolerates no fault".into());
        }
        let longest = convert_time("longest_ms", table.longest_ms, 0.001..=DURATION_MS_MAX)?;
        let shortest_gap_ms = (self.duration / FAULT_COUNT_MAX) as f64 / 1e6;
        let gap = convert_time("gap_ms", table.gap_ms, shortest_gap_ms..=DURATION_MS_MAX)?;
        let mut generator = Generator { seed: self.seed, draw_count: 0 };
        let (mut faults, mut choices, mut start) = (Vec::new(), Vec::new(), gap);
        loop {
            let end = start + 1 + generator.draw_below(longest as u64) as Time;
            if end + gap > self.duration {
                return Ok(faults);
            }
            if choices.is_empty() {
                choices.extend(CHOICES);
            }
            let choice = choices.swap_remove(generator.draw_index(0..choices.len()));
            faults.extend(self.create_faults(choice, start..end, &mut generator));
            start = end + gap;
        }
    }

    fn create_faults(&self, choice: Choice, interval: Range<Time>, generator: &mut Generator) -> Vec<Fault> {
        let replica_count = self.replica_node_count;
        let node = get_replica_node(generator.draw_index(match choice {
            Choice::Crash(_) => LONG_LIVED_REPLICA + 1..replica_count,
            // A replica that ever equivocates sends readings in the whole run. The others must use digests as usual.
            Choice::Plain(FaultKind::Equivocate { .. }) => replica_count - 1..replica_count,
            _ => 0..replica_count,
        }));
        let fault =
            |kind| Fault { interval: interval.clone(), node: Some(node), peers: None, loops: Loops::default(), kind };
        match choice {
            Choice::Crash(disk) => vec![
                fault(FaultKind::Crash),
                Fault { interval: interval.end..interval.end, ..fault(FaultKind::Restart(disk)) },
            ],
            Choice::Partition => {
                // The sensor links stay healthy, so that the report counts every stale input.
                let replicas = (0..replica_count).map(get_replica_node);
                let others: Vec<_> =
                    replicas.filter(|&other| other != node).chain(self.select_nodes("actuators")).collect();
                let cut_links = |(senders, recipients)| Fault {
                    node: None,
                    ..fault(FaultKind::Link(Link { senders, recipients, loss: 1.0, ..Link::default() }))
                };
                [(vec![node], others.clone()), (others, vec![node])].map(cut_links).into()
            }
            Choice::ClockStep => {
                let sign = [-1, 1][generator.draw_index(0..2)];
                vec![fault(FaultKind::ClockOffset(sign * (1000 << generator.draw_below(CLOCK_STEP_EXPONENT_COUNT))))]
            }
            Choice::Plain(kind) => vec![fault(kind)],
        }
    }
}
