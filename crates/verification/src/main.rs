//! The long runs of the checks whose short runs are tests. Exits with 1 on a violation and 2 on bad usage.

use clap::{Parser, ValueEnum};
use quorumloop_verification::campaign::{Case, Family, run_cases};
use quorumloop_verification::exhaustive::{Bound, explore_slot};
use quorumloop_verification::swarm::{Expectation, Scenario, get_scenarios, run_schedule, run_schedules};
use std::num::NonZeroUsize;
use std::process::ExitCode;

#[derive(Parser)]
#[command(about = "Verifies the quorumloop state machines")]
enum Command {
    /// Runs seeded fault schedules and prints each scenario's maxima and violations.
    Swarm(SwarmOptions),
    /// Runs seeded random scenarios through the simulator and the checker, and prints each that fails as a file.
    Campaign(CampaignOptions),
    /// Prints one scenario of the campaign, for `quorumloop simulate` or `quorumloop run`.
    Scenario { family: Family, seed: u64 },
    /// Prints every fault, message and decision of one schedule.
    Trace { scenario: String, seed: u64 },
    /// Searches one slot with one Byzantine replica exhaustively.
    Explore {
        /// Recovery ballots after ballot 0.
        #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=8))]
        ballot_count: u8,
        /// Local values that each correct replica may start with.
        #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=4))]
        input_count: u8,
        /// Default: the number of cores.
        #[arg(long)]
        thread_count: Option<NonZeroUsize>,
    },
}

#[derive(clap::Args)]
struct SwarmOptions {
    /// Scenario names, or prefixes followed by `*`.
    #[arg(default_value = "*")]
    patterns: Vec<String>,
    /// Schedules per scenario. Scenarios of 2,000 periods run a tenth, and those of a wide shard a fortieth.
    #[arg(long, default_value_t = 2000)]
    schedule_count: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Default: the number of cores.
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
    /// Stops at the first violation.
    #[arg(long)]
    fail_fast: bool,
}

#[derive(clap::Args)]
struct CampaignOptions {
    /// Default: all.
    families: Vec<Family>,
    /// Scenarios per family.
    #[arg(long, default_value_t = 1000)]
    scenario_count: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Default: the number of cores.
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
}

fn choose_thread_count(requested: Option<NonZeroUsize>) -> usize {
    requested.or(std::thread::available_parallelism().ok()).map_or(1, usize::from)
}

fn select_scenarios(pattern: &str) -> Result<Vec<Scenario>, String> {
    let is_match = |name: &str| pattern.strip_suffix('*').map_or(name == pattern, |prefix| name.starts_with(prefix));
    let (selected, others): (Vec<_>, Vec<_>) = get_scenarios().into_iter().partition(|x| is_match(&x.name));
    if selected.is_empty() {
        let names: Vec<_> = others.into_iter().map(|scenario| scenario.name).collect();
        return Err(format!("no scenario matches {pattern:?}; the scenarios are {}", names.join(", ")));
    }
    Ok(selected)
}

fn run_swarm(options: &SwarmOptions) -> Result<bool, String> {
    let scenarios = options.patterns.iter().map(|pattern| select_scenarios(pattern)).collect::<Result<Vec<_>, _>>()?;
    let thread_count = choose_thread_count(options.thread_count);
    let (mut schedule_count, mut period_count, mut failure_count) = (0, 0, 0);
    for scenario in scenarios.iter().flatten() {
        let (name, is_unsafe) = (&scenario.name, scenario.expectation == Expectation::Unsafe);
        let seeds = options.first_seed
            ..options.first_seed.saturating_add(scenario.scale_schedule_count(options.schedule_count));
        let violation_limit = if options.fail_fast || is_unsafe { 1 } else { usize::MAX };
        let summary = run_schedules(scenario, seeds, thread_count, violation_limit);
        if is_unsafe {
            let first = summary.violations.first_key_value().map(|(seed, violation)| (seed, violation.property));
            println!("{name}: expected a violation, found {first:?}");
            failure_count += usize::from(first.is_none());
            continue;
        }
        println!("{name}: {:?} violations={} {:?}", summary.endings, summary.violations.len(), summary.maxima.0);
        for (seed, violation) in summary.violations.iter().take(3) {
            println!("  violation scenario={name} seed={seed} {violation}");
        }
        schedule_count += summary.endings.values().sum::<u64>() + summary.violations.len() as u64;
        period_count += summary.period_count;
        failure_count += summary.violations.len();
        if options.fail_fast && failure_count > 0 {
            break;
        }
    }
    println!("schedule_count={schedule_count} period_count={period_count} failure_count={failure_count}");
    Ok(failure_count == 0)
}

fn run_campaign(options: &CampaignOptions) -> bool {
    let seeds = options.first_seed..options.first_seed.saturating_add(options.scenario_count);
    let mut has_passed = true;
    for &family in if options.families.is_empty() { Family::value_variants() } else { &options.families } {
        let mut summary = run_cases(family, seeds.clone(), choose_thread_count(options.thread_count));
        let failures = std::mem::take(&mut summary.failures);
        println!("{family:?}: failure_count={} {summary:?}", failures.len());
        failures.iter().for_each(|(seed, text)| println!("\n# {family:?}, seed {seed}\n{text}"));
        has_passed &= failures.is_empty();
    }
    has_passed
}

fn run_command(command: Command) -> Result<bool, String> {
    match command {
        Command::Swarm(options) => run_swarm(&options),
        Command::Campaign(options) => Ok(run_campaign(&options)),
        Command::Scenario { family, seed } => {
            print!("{}", Case::generate_from_seed(family, seed).text);
            Ok(true)
        }
        Command::Explore { ballot_count, input_count, thread_count } => {
            let result = explore_slot(Bound { ballot_count, input_count }, choose_thread_count(thread_count));
            println!("{result:?}");
            Ok(result.is_ok())
        }
        Command::Trace { scenario, seed } => {
            let result = run_schedule(&select_scenarios(&scenario)?[0], seed, true);
            println!("{result:?}");
            Ok(result.is_ok())
        }
    }
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(has_passed) => ExitCode::from(u8::from(!has_passed)),
        Err(message) => {
            eprintln!("error: {message}");
            ExitCode::from(2)
        }
    }
}
