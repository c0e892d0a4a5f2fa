//! The command `schedule`.

use super::deployment::{ConfigurationArguments, read_operator_configuration};
use super::dispatch::{RequestArguments, Targets, find_controller};
use super::dispatch_output::{print_failure, print_line};
use super::schedule_output::{describe_rows, print_schedules};
use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use quorumloop_client::artifacts::UPLOAD_QUORUM_DELAY;
use quorumloop_client::dispatch::{Request, describe_loops};
use quorumloop_client::schedule::{DateOrder, FileOptions, ScheduleFile, load_schedule, read_schedules};
use quorumloop_client::times::{TimeZone, format_time, parse_time_zone};
use quorumloop_configuration::{Configuration, RunningController};
use quorumloop_controller::Registry;
use quorumloop_node::read_system_clock;
use quorumloop_wire::LoopId;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(Subcommand)]
pub enum ScheduleCommand {
    /// Make loops follow the rows of a CSV file; the present schedule continues until the first of them
    Load(LoadArguments),
    /// Print the loops' schedules; exit with 1 if one cannot be read
    Show(ShowArguments),
    /// Remove the loops' schedules
    Clear(RequestArguments),
}

#[derive(Args)]
pub struct LoadArguments {
    /// With a column `time`, and one for each command field. With --fleet, {name} stands for each site's name
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    /// dmy, mdy or ymd, for dates such as 01/02/2027
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
    /// For numbers such as 1.500
    #[arg(long, value_name = "MARK", value_parser = PossibleValuesParser::new([".", ","]).try_map(|mark| mark.parse::<char>()))]
    decimal_mark: Option<char>,
    /// Print the rows as they are understood, and load nothing
    #[arg(long, conflicts_with = "fleet")]
    dry_run: bool,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
#[command(mut_group("Targets", |group| group.required(false)))]
pub struct ShowArguments {
    #[command(flatten)]
    targets: Targets,
    /// Of the printed times
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone, allow_hyphen_values = true, default_value = "UTC")]
    time_zone: TimeZone,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

impl LoadArguments {
    fn read_file(
        &self,
        path: &Path,
        configuration: &Configuration,
        controller: &RunningController,
        loops: &[LoopId],
    ) -> Result<ScheduleFile> {
        let (time_zone, date_order, decimal_mark) =
            (self.request.time_zone.clone(), self.date_order, self.decimal_mark);
        let file = ScheduleFile::read_file(path, controller, &FileOptions { time_zone, date_order, decimal_mark })?;
        // Only the replicas can check the values for another build of the controller.
        if *controller == RunningController::new(&configuration.cluster) {
            let (program, mut parameter_hashes) = (configuration.cluster.program.without_warm_up(), BTreeSet::new());
            for &loop_id in
                loops.iter().filter(|&&id| parameter_hashes.insert(program.get_profile(id).parameter_set.get_hash()))
            {
                let result =
                    program.validate_schedule(loop_id, &file.schedule).map_err(|error| file.locate_error(error));
                result.with_context(|| format!("{}, for {}", path.display(), configuration.get_loop_name(loop_id)))?;
            }
        }
        if !file.ignored_columns.is_empty() {
            print_failure(
                &format!("Ignoring the columns {:?}, which are no command fields.", file.ignored_columns),
                &[],
            );
        }
        Ok(file)
    }

    fn load_file(&self, registry: &Registry) -> Result<ExitCode> {
        if let Some(directory) = &self.request.fleet {
            return self.request.send_to_fleet(directory, registry, |member, configuration, key, loops, issued_at| {
                let path =
                    self.file.to_str().map_or(self.file.clone(), |path| path.replace("{name}", &member.name).into());
                let file = self.read_file(&path, configuration, &find_controller(configuration, loops)?, loops)?;
                Ok(load_schedule(configuration, key, loops, &file.schedule, issued_at, |_| ())?.dispatch)
            });
        }
        let ((configuration, key), is_json) = (&self.request.operator.read_files(registry)?, self.request.json);
        let loops = &self.request.targets.select_loops(configuration)?;
        let controller = &find_controller(configuration, loops)?;
        let schedule = &self.read_file(&self.file, configuration, controller, loops)?.schedule;
        let zone = &self.request.time_zone.clone().unwrap_or(TimeZone::UTC);
        if self.dry_run {
            print_line(&describe_rows(schedule, &controller.value_names, zone, None, is_json));
            return Ok(ExitCode::SUCCESS);
        }
        let rows = schedule.get_rows();
        if schedule.count_started_rows(read_system_clock().now) == rows.len() {
            print_failure("Every row's time has passed, so the last row takes effect and stays in force.", &[]);
        }
        let note_delay = |failure: &str| {
            print_failure(
                &format!("Waiting up to {UPLOAD_QUORUM_DELAY:?} for a fourth replica to save it."),
                &[failure.into()],
            )
        };
        let report = load_schedule(configuration, key, loops, schedule, None, note_delay)?;
        let [first, last] = [0, rows.len() - 1].map(|index| format_time(rows[index].time, zone));
        let subject = format!("The schedule of {} rows from {first} to {last}", rows.len());
        let is_confirmed = |loop_id: &LoopId| {
            loops.binary_search(loop_id).is_ok_and(|index| report.dispatch.results[index].outcome.is_confirmed())
        };
        let continued_loops = Vec::from_iter(report.continued_loops.iter().copied().filter(is_confirmed));
        let status = self.request.print_report(configuration, &subject, loops, report.dispatch)?;
        if !continued_loops.is_empty() && !is_json {
            let loops = describe_loops(configuration, &continued_loops);
            print_line(&format!("Until its first row, the previous schedule continues on {loops}."));
        }
        Ok(status)
    }
}

fn show_schedules(arguments: &ShowArguments, registry: &Registry) -> Result<ExitCode> {
    let configuration = &read_operator_configuration(&arguments.configuration.path, registry)?;
    let loops = arguments.targets.select_loops(configuration)?;
    let schedules = Vec::from_iter(loops.iter().copied().zip(read_schedules(configuration, &loops)?));
    let is_complete = print_schedules(configuration, &schedules, &arguments.time_zone, arguments.json);
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub fn run_command(command: ScheduleCommand, registry: &Registry) -> Result<ExitCode> {
    match command {
        ScheduleCommand::Load(arguments) => arguments.load_file(registry),
        ScheduleCommand::Show(arguments) => show_schedules(&arguments, registry),
        ScheduleCommand::Clear(arguments) => arguments.send_request(registry, |_, _| Ok(Request::ClearSchedule)),
    }
}
