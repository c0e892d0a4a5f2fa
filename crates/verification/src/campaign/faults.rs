//! Draws single faults. Each is the keys of one `[[fault]]` table, without its times.

use crate::random::Random;
use quorumloop_scenario::FloodInput;

const HOUR_US: i64 = 3_600_000_000;

pub fn format_replica(replica: usize) -> String {
    format!("'replica{replica}'")
}

/// A fault that only lies, and that `loops` can restrict.
pub fn draw_loop_lie(random: &mut Random, node: &str) -> String {
    draw_limited_lie(random, node, usize::MAX)
}

fn draw_limited_lie(random: &mut Random, node: &str, variant_count_max: usize) -> String {
    let kind = match random.draw_index(6) {
        choice @ (0 | 1) => {
            let variant_count = random.draw_item(&[1, 2, 3, 3, 7, 64]).min(variant_count_max);
            format!("'equivocate', variant_count = {variant_count}, withholds_commits = {}", choice == 1)
        }
        2 => "'withhold'".into(),
        3 => "'false_output'".into(),
        4 => "'false_checkpoint'".into(),
        _ => "'delay_votes'".into(),
    };
    format!("kind = {kind}, node = {node}")
}

/// A lie to some peers about some of `loops`, or another lie for each peer and loop.
pub fn draw_selective_lie(random: &mut Random, node: &str, loops: &[usize], variant_count_max: usize) -> String {
    let percent = random.draw_item(&[30, 70, 100, 100]);
    let loops: Vec<_> = loops.iter().filter(|_| random.draw_chance(percent)).collect();
    let keys = match random.draw_index(3) {
        0 => {
            let interval_periods = random.draw_item(&[1, 1, 3, 20]);
            return format!(
                "kind = 'random_lies', node = {node}, loops = {loops:?}, interval_periods = {interval_periods}"
            );
        }
        1 => {
            let classes = ["observation", "prepare", "commit", "decision", "status", "relay", "readings", "other"];
            let classes: Vec<_> = classes.into_iter().filter(|_| random.draw_chance(60)).collect();
            format!("kind = 'omit', node = {node}, messages = {classes:?}")
        }
        _ => draw_limited_lie(random, node, variant_count_max),
    };
    format!("{keys}, loops = {loops:?}, to = [{}, 'actuators']", draw_replica_list(random))
}

pub fn draw_lie(random: &mut Random, node: &str) -> String {
    match random.draw_index(8) {
        0 => format!("kind = 'replay', node = {node}"),
        1 => format!("kind = 'flood', node = {node}, rate_per_s = {}", random.draw_item(&[1000, 10_000, 50_000])),
        _ => draw_loop_lie(random, node),
    }
}

/// A lie about later slots, which [`draw_later_lie`] can support.
pub fn draw_future_checkpoint(random: &mut Random, node: &str) -> String {
    let lead_periods_max = random.draw_item(&[8, 32, 32, 200, 1 << 40]);
    let (lead_periods, is_new_epoch) = (random.draw_number(1..=lead_periods_max), random.draw_chance(30));
    format!(
        "kind = 'future_checkpoint', node = {node}, lead_periods = {lead_periods}, claims_new_epoch = {is_new_epoch}"
    )
}

/// A lie of a replica that may have received another's earlier lies.
pub fn draw_later_lie(random: &mut Random, node: &str) -> String {
    match random.draw_index(6) {
        0..3 => format!("kind = 'accomplice', node = {node}"),
        3 => draw_future_checkpoint(random, node),
        4 => draw_flood(random, node),
        _ => draw_lie(random, node),
    }
}

/// The rates lie around the budget of a link, and far above it.
pub fn draw_flood(random: &mut Random, node: &str) -> String {
    let rate_per_s = random.draw_item(&[10_000, 60_000, 200_000]);
    match random.draw_index(3) {
        0 => format!("kind = 'flood', node = {node}, rate_per_s = {rate_per_s}"),
        choice => format!("kind = 'vote_flood', node = {node}, rate_per_s = {rate_per_s}, is_signed = {}", choice == 1),
    }
}

pub fn draw_budget_flood(random: &mut Random, node: &str) -> String {
    let (input, interval_periods) = (random.draw_item(&FloodInput::NAMES), random.draw_item(&[1, 1, 2, 3, 16]));
    format!("kind = 'budget_flood', node = {node}, input = '{input}', interval_periods = {interval_periods}")
}

/// Loses, delays or reorders the actuator's feedback, by up to 100 periods.
pub fn draw_feedback_fault(random: &mut Random) -> String {
    let impairment = match random.draw_chance(50) {
        true => draw_impairment(random),
        false => format!("kind = 'link', duplicate = 0.5, jitter_us = {}", random.draw_item(&[20_000, 200_000])),
    };
    format!("{impairment}, from = ['actuators'], to = ['sensors']")
}

/// A fault of the controller's execution.
pub fn draw_step_fault(random: &mut Random, node: &str) -> String {
    match random.draw_index(3) {
        0 => format!("kind = 'panic_step', node = {node}"),
        1 => format!("kind = 'corrupt_state', node = {node}"),
        _ => format!("kind = 'corrupt_state', node = {node}, interval_periods = {}", random.draw_item(&[1, 5, 16, 30])),
    }
}

pub fn draw_restart(random: &mut Random, node: &str) -> String {
    format!("kind = 'restart', node = {node}, disk = '{}'", random.draw_item(&["intact", "empty", "old", "corrupt"]))
}

/// A crash, a pause or a restart.
pub fn draw_stop(random: &mut Random, node: &str) -> String {
    match random.draw_index(3) {
        0 => format!("kind = 'crash', node = {node}"),
        1 => format!("kind = 'pause', node = {node}"),
        _ => draw_restart(random, node),
    }
}

/// The sizes lie around the delay bound, the period, the limits of 16 and 128 periods, and far beyond.
pub fn draw_clock_offset_us(random: &mut Random) -> i64 {
    let scale_us = random.draw_item(&[300, 2000, 8000, 40_000, 300_000, HOUR_US]);
    random.draw_item(&[-1, 1]) * random.draw_number(scale_us / 3..=scale_us)
}

pub fn format_clock_step(node: &str, offset_us: i64) -> String {
    format!("kind = 'clock_offset', node = {node}, offset_us = {offset_us}")
}

pub fn draw_clock_step(random: &mut Random, node: &str) -> String {
    format_clock_step(node, draw_clock_offset_us(random))
}

/// The keys of a `link` fault, without its ends.
pub fn draw_impairment(random: &mut Random) -> String {
    let delay_us = random.draw_item(&[100, 400, 1500, 8000]);
    let keys = match random.draw_index(5) {
        0 => "loss = 1".into(),
        1 => format!("loss = {}", random.draw_item(&[0.02, 0.2, 0.6])),
        2 => format!("delay_us = {}", random.draw_number(0..=delay_us)),
        3 => format!("jitter_us = {delay_us}"),
        _ => format!("loss = 0.1, jitter_us = {delay_us}, duplicate = 0.3"),
    };
    format!("kind = 'link', {keys}")
}

/// Impairs links that all start or end at `replica`.
pub fn draw_replica_link(random: &mut Random, replica: usize) -> String {
    let (node, impairment) = (format_replica(replica), draw_impairment(random));
    let peers: Vec<_> = (1..4).map(|offset| format_replica((replica + offset) % 4)).collect();
    match random.draw_index(5) {
        0 => format!("{impairment}, from = [{node}]"),
        1 => format!("{impairment}, to = [{node}]"),
        2 => format!("{impairment}, from = [{node}], to = [{}]", peers[random.draw_index(3)]),
        3 => format!("{impairment}, from = [{}], to = [{node}]", peers[random.draw_index(3)]),
        _ => format!("kind = 'partition', sides = [[{node}], [{}]]", peers.join(", ")),
    }
}

pub fn draw_network_fault(random: &mut Random) -> String {
    let mut nodes: Vec<_> = (0..4).map(format_replica).collect();
    random.shuffle_items(&mut nodes);
    let (first, second) = nodes.split_at(1 + random.draw_index(3));
    let (first, second) = (first.join(", "), second.join(", "));
    match random.draw_index(4) {
        0 => format!("kind = 'partition', sides = [[{first}], [{second}]]"),
        1 => format!("kind = 'partition', sides = [[{first}, 'sensors'], [{second}, 'actuators']]"),
        2 => format!("{}, from = [{first}], to = [{second}]", draw_impairment(random)),
        _ => draw_impairment(random),
    }
}

/// Sources that disagree, or that reach only some replicas in time. Neither may cost a deadline.
pub fn draw_source_fault(random: &mut Random) -> String {
    if random.draw_chance(40) {
        return "kind = 'divergent_sensor'".into();
    }
    format!("{}, from = ['sensors'], to = [{}]", draw_impairment(random), draw_replica_list(random))
}

/// The keys of a `[[command]]` table. A command that reaches only some replicas makes their inputs differ.
pub fn draw_command(random: &mut Random) -> String {
    let (at_ms, power_kw) = (random.draw_number(0..=150), random.draw_number(-1000..=1000));
    format!("at_ms = {at_ms}, values = [{power_kw}, 0, 1], to = [{}]", draw_replica_list(random))
}

/// One to four replicas.
pub fn draw_replica_list(random: &mut Random) -> String {
    let (first, count) = (random.draw_index(4), 1 + random.draw_index(4));
    Vec::from_iter((0..count).map(|offset| format_replica((first + offset) % 4))).join(", ")
}
