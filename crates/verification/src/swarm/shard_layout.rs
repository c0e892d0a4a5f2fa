//! The loops of a schedule's shard. One has the scenario's faults. The secondary ones have the same, or faults of their own.

use super::scenario::{Expectation, NetworkFault, NodeFault, Scenario};
use super::schedule::Schedule;
use crate::random::Random;
use quorumloop_protocol::{LATE_BALLOT_LOOP_COUNT, OVERLOAD_LOOP_COUNT, SHARD_SIZE_MAX};
use quorumloop_wire::Period;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Scenarios with longer faults get smaller shards, which keeps their time down.
const SHORT_PERIODS_MAX: Period = 100;

struct SecondaryLoop {
    scenario: Scenario,
    loop_index: usize,
    seed: u64,
    /// Otherwise its messages have other delays and losses than the first loop's, and seldom arrive in the same group.
    shares_network: bool,
    /// The periods after which the faults of a disturbed loop end.
    disturbed_periods: Option<Period>,
}

pub struct ShardLayout {
    /// With the loops that get no input at all, which cost little and move the others to higher indexes.
    loop_count: usize,
    loop_index: usize,
    secondary_loops: Vec<SecondaryLoop>,
}

/// The faults of the nodes stay, because the loops share the processes and the clocks.
fn draw_disturbance(scenario: &Scenario, random: &mut Random) -> Scenario {
    use NetworkFault::*;
    let faults = [None, None, Asynchrony, Asynchrony, Overload, LinkFailures, Partition(1), Partition(2)];
    let is_step_fault =
        matches!(scenario.node_fault, NodeFault::Stalls | NodeFault::Corruption | NodeFault::FailedSteps);
    Scenario {
        network_fault: random.draw_item(&faults),
        node_fault: if is_step_fault { NodeFault::None } else { scenario.node_fault },
        has_consistent_sources: random.draw_chance(25),
        has_slow_steps: random.draw_chance(25),
        has_false_reports: scenario.is_byzantine() && random.draw_chance(50),
        expectation: Expectation::Disturbed,
        ..scenario.clone()
    }
}

impl ShardLayout {
    pub fn from_seed(scenario: &Scenario, seed: u64) -> Self {
        let random = &mut Random::new(xxh3_64_with_seed(scenario.name.as_bytes(), seed));
        let is_short = scenario.onset_periods + scenario.sustained_periods <= SHORT_PERIODS_MAX;
        let (secondary_count, idle_count) = match random.draw_index(100) {
            _ if scenario.has_lockstep_loops => {
                (random.draw_item(&[OVERLOAD_LOOP_COUNT, OVERLOAD_LOOP_COUNT, LATE_BALLOT_LOOP_COUNT]), 0)
            }
            _ if scenario.has_wide_shard => (random.draw_item(&[15, 15, 31, 69]), random.draw_item(&[0, 0, 70])),
            0..60 => (0, 0),
            60..85 if is_short => (random.draw_item(&[1, 1, 1, 2, 3]), 0),
            85..99 if is_short => (random.draw_index(3), random.draw_item(&[3, 70, 70])),
            99 if is_short => (random.draw_index(3), SHARD_SIZE_MAX),
            60..70 => (1, 0),
            // From here on, a reply to `FETCH` has fewer slots than the log.
            70..75 => (0, random.draw_item(&[15, 70])),
            _ => (0, 0),
        };
        let loop_count = SHARD_SIZE_MAX.min(1 + secondary_count + idle_count);
        let (disturbed_percent, common_seed) = (random.draw_item(&[0, 50, 50, 100]), random.draw_seed());
        let mut indexes = Vec::from_iter(0..loop_count);
        random.shuffle_items(&mut indexes);
        let draw_secondary_loop = |&loop_index: &usize| {
            // A liar counts as faulty in a stalled loop for longer than the fault takes to move.
            let is_disturbed = !scenario.has_moving_fault() && random.draw_chance(disturbed_percent);
            SecondaryLoop {
                scenario: if is_disturbed { draw_disturbance(scenario, random) } else { scenario.clone() },
                loop_index,
                // Equal seeds give equal sources and attacks, and so large groups.
                seed: if random.draw_chance(50) { common_seed } else { random.draw_seed() },
                shares_network: random.draw_chance(80),
                disturbed_periods: is_disturbed.then(|| random.draw_item(&[4, 20, 100, 300, 10_000])),
            }
        };
        Self {
            loop_count,
            loop_index: indexes[0],
            secondary_loops: indexes[1..=secondary_count].iter().map(draw_secondary_loop).collect(),
        }
    }

    /// Returns the schedule of each loop that has input. The first has the seeds of `schedule`.
    pub fn create_schedules<'a>(&'a self, schedule: &Schedule<'a>) -> Vec<Schedule<'a>> {
        let copy_schedule = |loop_index| {
            let mut copy = schedule.clone();
            (copy.loop_count, copy.loop_index) = (self.loop_count, loop_index);
            copy
        };
        let secondary_loops = self.secondary_loops.iter().map(|secondary| {
            if schedule.scenario.has_lockstep_loops {
                return copy_schedule(secondary.loop_index);
            }
            let (mut copy, mut random) = (copy_schedule(secondary.loop_index), Random::new(secondary.seed));
            (copy.scenario, copy.seed, copy.early_seed) = (&secondary.scenario, random.draw_seed(), random.draw_seed());
            if !secondary.shares_network {
                copy.network_seed = random.draw_seed();
            }
            if let Some(period_count) = secondary.disturbed_periods {
                copy.onset_ends_at = copy.started_at + random.draw_number(0..=16 * copy.get_period_ns());
                copy.faults_end_at = copy.onset_ends_at + period_count * copy.get_period_ns();
            }
            copy
        });
        std::iter::once(copy_schedule(self.loop_index)).chain(secondary_loops).collect()
    }
}
