//! The commands that inject faults. Only these reach the code that makes a replica lie, so a binary without them does
//! not link it. `scripts/check-deployment-build` verifies that.

mod benchmark;
mod progress;
mod scenarios;

use anyhow::Result;
use clap::Subcommand;
use quorumloop_controller::Registry;
use quorumloop_launcher::{CHILD_COMMAND, run_child};
use std::process::ExitCode;

#[derive(Subcommand)]
pub enum Command {
    /// Run a scenario as processes on this machine, and check the promises
    Run(scenarios::RunArguments),
    /// Run a scenario in virtual time, and check the promises
    Simulate(scenarios::SimulateArguments),
    /// Measure missed deadlines and latency under each fault, and print a table
    Benchmark(benchmark::BenchmarkArguments),
    /// Print an SVG plot of the cases loops/N and nodes/N in a benchmark's CSV file
    Plot(benchmark::PlotArguments),
    /// The node's name is an argument only so that process listings show it
    #[command(name = CHILD_COMMAND, hide = true)]
    Child { name: String },
}

pub fn run_command(command: Command, registry: &Registry) -> Result<ExitCode> {
    match command {
        Command::Run(arguments) => scenarios::run_processes(arguments, registry),
        Command::Simulate(arguments) => scenarios::run_simulation(arguments, registry),
        Command::Benchmark(arguments) => benchmark::run_benchmark(arguments, registry),
        Command::Plot(arguments) => benchmark::plot_rows(arguments),
        Command::Child { name } => run_child(registry).map(|()| ExitCode::SUCCESS).map_err(|error| error.context(name)),
    }
}
