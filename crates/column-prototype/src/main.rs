//! Prints one line per argument `CORE/CASE[/OPTION...]`. An option is a loop count or a switch to turn off.

use quorumloop_column_prototype::harness::{Core, Flood, Outcome, Scenario, Sources, Trace, run_scenario};
use std::time::Duration;

const THREAD_COUNT: usize = 8;
const ROUND_COUNT: usize = 5;

fn find_case(name: &str) -> Option<Scenario> {
    let none = Scenario { period_count: 96, ..Scenario::default() };
    let liar = Scenario { find_liar: |_| Some(3), ..none };
    let contested = Scenario { get_sources: |_| Sources::Divergent, ..liar };
    let few_contested = Scenario {
        get_sources: |index| if index % 32 == 5 { Sources::Divergent } else { Sources::Consistent },
        ..none
    };
    if let Some((base, flood)) = name.split_once('+') {
        let floods =
            [Flood::Masks, Flood::LaterSlots, Flood::Statuses, Flood::Fetches, Flood::Signatures, Flood::Datagrams];
        let flood = floods.into_iter().find(|known| format!("{known:?}") == flood)?;
        return Some(Scenario { flood: Some(flood), ..find_case(base)? });
    }
    Some(match name {
        "none" => none,
        "liar" => liar,
        "contested" => contested,
        "random" => Scenario { get_sources: |_| Sources::Lossy, ..liar },
        "few-contested" => few_contested,
        "few-stalled" => {
            Scenario { find_stall_start: |index| (index % 32 == 5).then_some(index as i64 / 32), ..few_contested }
        }
        "all-stalled" => Scenario { find_stall_start: |index| Some(index as i64 % 16), ..contested },
        "few-slow" => Scenario { is_slow: |index| index % 128 == 5, ..none },
        "moving-liar" => Scenario { find_liar: |index| Some(index % 4), ..none },
        _ => return None,
    })
}

fn parse_scenario(argument: &str) -> Option<Scenario> {
    let mut parts = argument.split('/');
    let core = [("old", Core::Old), ("new", Core::Columns)].into_iter().find(|(name, _)| argument.starts_with(name))?.1;
    let warmup_period_count = if core == Core::Old { 128 } else { 32 };
    let mut scenario = Scenario { core, warmup_period_count, ..find_case(parts.nth(1)?)? };
    for option in parts {
        match option {
            "copies" => scenario.switches.shares_encoding = false,
            "sequential" => scenario.switches.speculates = false,
            "explicit" => scenario.switches.implicit_votes = false,
            "scalar" => scenario.switches.vector_hashing = false,
            "timers" => scenario.switches.skips_idle_slots = false,
            _ => scenario.loop_count = option.parse().ok()?,
        }
    }
    Some(scenario)
}

/// Returns the trace, and the figures that do not depend on the machine.
fn record_case(scenario: &Scenario) -> (Trace, String) {
    let Outcome { usages: [usage, ..], latencies, trace, .. } = run_scenario(scenario);
    let (loop_count, period_count) = (scenario.loop_count, scenario.period_count as usize);
    let mut latencies: Vec<_> = latencies.into_iter().flatten().flatten().collect();
    latencies.sort();
    let figures = format!(
        "{} {} {:.1} {} {} {}",
        usage.sent_size / (period_count * loop_count),
        usage.send_count / period_count,
        usage.output_signature_count as f64 / period_count as f64,
        period_count * loop_count - latencies.len(),
        latencies.get(latencies.len() / 2).map_or(0, |&latency| latency / 1000),
        usage.memory_size / loop_count,
    );
    (trace, figures)
}

fn main() -> Result<(), String> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let parse_argument =
        |argument: &String| parse_scenario(argument).ok_or(format!("argument={argument} is not CORE/CASE[/OPTION...]"));
    let scenarios = arguments.iter().map(parse_argument).collect::<Result<Vec<_>, _>>()?;
    let mut cases = Vec::new();
    for scenarios in scenarios.chunks(THREAD_COUNT) {
        std::thread::scope(|scope| {
            let threads: Vec<_> = scenarios.iter().map(|scenario| scope.spawn(|| record_case(scenario))).collect();
            cases.extend(threads.into_iter().map(|thread| thread.join().expect("the run passes its checks")));
        });
    }
    // The cases alternate, because a shared host's speed changes within seconds.
    let mut means = vec![Vec::new(); cases.len()];
    for _ in 0..ROUND_COUNT {
        for (((trace, _), scenario), means) in cases.iter().zip(&scenarios).zip(&mut means) {
            let durations = trace.replay_polls();
            means
                .push(durations.iter().sum::<Duration>().as_nanos() as usize / (durations.len() * scenario.loop_count));
        }
    }
    // Times and bytes are per loop and period, sends and signatures per period, and memory is per loop.
    println!("case min_ns median_ns max_ns sent_bytes sends signatures missed p50_us memory_bytes");
    for ((argument, (_, figures)), mut means) in arguments.iter().zip(cases).zip(means) {
        means.sort();
        println!("{argument} {} {} {} {figures}", means[0], means[ROUND_COUNT / 2], means[ROUND_COUNT - 1]);
    }
    Ok(())
}
