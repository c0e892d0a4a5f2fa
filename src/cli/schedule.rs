//! The command `schedule`.

use super::deployment::{ConfigurationArguments, read_operator_configuration};
use super::dispatch::{RequestArguments, Targets, find_controller};
use super::dispatch_output::{format_table, print_failure, print_line};
use super::fleet::{run_with_progress, select_members};
use super::schedule_output::{SUMMARY_HEADER, ScheduleOverview, create_failure_summary, describe_rows};
use anyhow::{Context, Result, anyhow};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use quorumloop_client::artifacts::UPLOAD_QUORUM_DELAY;
use quorumloop_client::dispatch::{Request, describe_loops};
use quorumloop_client::fleet::{Member, Recipient, probe_site};
use quorumloop_client::schedule::{DateOrder, FileOptions, LoopSchedule, ScheduleFile, load_schedule, read_schedules};
use quorumloop_client::times::{TimeZone, format_time, parse_time_zone};
use quorumloop_configuration::{Configuration, RunningController};
use quorumloop_controller::Registry;
use quorumloop_node::read_system_clock;
use quorumloop_wire::LoopId;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;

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
    /// Print a line for each site of this fleet, or those of --site, in place of --config
    #[arg(long, value_name = "DIR", conflicts_with = "loops")]
    fleet: Option<PathBuf>,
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
    fn parse_file(
        &self,
        (path, bytes): (&Path, &[u8]),
        configuration: &Configuration,
        controller: &RunningController,
        loops: &[LoopId],
    ) -> Result<ScheduleFile> {
        let (time_zone, date_order, decimal_mark) =
            (self.request.time_zone.clone(), self.date_order, self.decimal_mark);
        let file = ScheduleFile::parse_bytes(bytes, controller, &FileOptions { time_zone, date_order, decimal_mark });
        let file = file.with_context(|| path.display().to_string())?;
        // Only the replicas can check the values for another build of the controller.
        if *controller == RunningController::new(&configuration.cluster) {
            let program = configuration.cluster.program.without_warm_up();
            let validate_rows = |loops: &[LoopId]| {
                let mut parameter_hashes = BTreeSet::new();
                let is_distinct =
                    |id: &&LoopId| parameter_hashes.insert(program.get_profile(**id).parameter_set.get_hash());
                loops.iter().filter(is_distinct).try_for_each(|&loop_id| {
                    let result =
                        program.validate_schedule(loop_id, &file.schedule).map_err(|error| file.locate_error(error));
                    result.with_context(|| format!("{}, for {}", path.display(), configuration.get_loop_name(loop_id)))
                })
            };
            // The same holds for a loop whose ranges `set` or `deploy` may have changed.
            validate_rows(loops).or_else(|_| {
                let has_configured_program = |(id, state): &(&LoopId, Result<LoopSchedule, _>)| {
                    state
                        .as_ref()
                        .ok()
                        .is_none_or(|it| it.commands.program.hash == program.get_profile(**id).program_hash)
                };
                let states = loops.iter().zip(read_schedules(configuration, loops)?);
                validate_rows(&Vec::from_iter(states.filter(has_configured_program).map(|(&id, _)| id)))
            })?;
        }
        Ok(file)
    }

    fn list_warnings(&self, ScheduleFile { schedule, ignored_columns, .. }: &ScheduleFile) -> Vec<String> {
        let has_passed = schedule.count_started_rows(read_system_clock().now) == schedule.get_rows().len();
        let warnings = [
            (!ignored_columns.is_empty())
                .then(|| format!("Ignoring the columns {ignored_columns:?}, which are no command fields.")),
            (has_passed && !self.dry_run)
                .then(|| "Every row's time has passed, so the last row takes effect and stays in force.".into()),
        ];
        warnings.into_iter().flatten().collect()
    }

    /// Each file is read once and before any site is asked, so that all get its contents at the time of the command.
    fn load_fleet_files(&self, directory: &Path, registry: &Registry) -> Result<ExitCode> {
        let get_path = |member: &Member| -> PathBuf {
            self.file.to_str().map_or(self.file.clone(), |path| path.replace("{name}", &member.name).into())
        };
        let paths = BTreeSet::from_iter(select_members(directory, &self.request.targets.sites)?.iter().map(get_path));
        let contents = BTreeMap::from_iter(paths.iter().map(|path| (path, ScheduleFile::read_bytes(path))));
        let printed_warnings = Mutex::new(BTreeSet::new());
        self.request.send_to_fleet(directory, registry, |recipient| {
            let &Recipient { member, configuration, key, loops, issued_at, .. } = recipient;
            let path = get_path(member);
            let bytes = contents.get(&path).context("the site was added after the files were read")?;
            let bytes = bytes.as_ref().map_err(|error| anyhow!("{error:#}"))?;
            let controller = &find_controller(configuration, loops, Some(recipient))?;
            let file = self.parse_file((&path, bytes), configuration, controller, loops)?;
            for warning in self.list_warnings(&file).iter().map(|text| format!("{}: {text}", path.display())) {
                if printed_warnings.lock().is_ok_and(|mut printed| printed.insert(warning.clone())) {
                    print_failure(&warning, &[]);
                }
            }
            Ok(load_schedule(configuration, key, loops, &file.schedule, issued_at, |_| ())?.dispatch)
        })
    }

    fn load_file(&self, registry: &Registry) -> Result<ExitCode> {
        if let Some(directory) = &self.request.fleet {
            return self.load_fleet_files(directory, registry);
        }
        let ((configuration, key, loops), is_json) = (&self.request.read_targets(registry)?, self.request.json);
        let controller = &find_controller(configuration, loops, None)?;
        let file =
            self.parse_file((&self.file, &ScheduleFile::read_bytes(&self.file)?), configuration, controller, loops)?;
        self.list_warnings(&file).iter().for_each(|warning| print_failure(warning, &[]));
        let schedule = &file.schedule;
        let zone = &self.request.time_zone.clone().unwrap_or(TimeZone::UTC);
        if self.dry_run {
            print_line(&describe_rows(schedule, &controller.value_names, zone, None, is_json));
            return Ok(ExitCode::SUCCESS);
        }
        let rows = schedule.get_rows();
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

impl ShowArguments {
    fn show_schedules(&self, registry: &Registry) -> Result<bool> {
        if let Some(directory) = &self.fleet {
            return self.show_fleet_schedules(directory, registry);
        }
        let configuration = &read_operator_configuration(&self.configuration.path, registry)?;
        let overview = ScheduleOverview::read_from_replicas(configuration, &self.targets.select_loops(configuration)?)?;
        if self.json {
            print_line(&overview.create_json(configuration).to_string());
        } else {
            overview.print_rows(configuration, &self.time_zone);
        }
        Ok(overview.is_complete())
    }

    /// Prints a line for each schedule of each site. Returns false if one cannot be read.
    fn show_fleet_schedules(&self, directory: &Path, registry: &Registry) -> Result<bool> {
        let members = select_members(directory, &self.targets.sites)?;
        let results = run_with_progress(&members, registry, |_, configuration| {
            probe_site(&configuration)?.map_err(|obstacle| anyhow!("unreachable: {obstacle}"))?;
            let configuration = configuration.find_running_configuration(registry).unwrap_or(configuration);
            let loops = Targets::ALL.select_loops(&configuration)?;
            Ok((ScheduleOverview::read_from_replicas(&configuration, &loops)?, configuration))
        });
        let is_complete =
            results.iter().all(|result| result.as_ref().is_ok_and(|(overview, _)| overview.is_complete()));
        let sites = members.iter().zip(&results);
        print_line(&if self.json {
            let sites = sites.map(|(member, result)| {
                let mut entry = match result {
                    Ok((overview, configuration)) => overview.create_json(configuration),
                    Err(error) => json!({ "loops": [], "schedules": {}, "cause": format!("{error:#}") }),
                };
                entry["name"] = json!(member.name);
                entry
            });
            json!({ "sites": Vec::from_iter(sites) }).to_string()
        } else {
            let rows = sites.flat_map(|(member, result)| {
                let summaries = match result {
                    Ok((overview, configuration)) => overview.list_summaries(configuration, &self.time_zone),
                    Err(error) => vec![create_failure_summary("-", &format!("{error:#}"))],
                };
                summaries
                    .into_iter()
                    .map(|cells| [member.name.escape_debug().to_string()].into_iter().chain(cells).collect())
            });
            format_table(&[&["SITE"], &SUMMARY_HEADER[..]].concat(), rows)
        });
        Ok(is_complete)
    }
}

pub fn run_command(command: ScheduleCommand, registry: &Registry) -> Result<ExitCode> {
    match command {
        ScheduleCommand::Load(arguments) => arguments.load_file(registry),
        ScheduleCommand::Show(arguments) => Ok(ExitCode::from(u8::from(!arguments.show_schedules(registry)?))),
        ScheduleCommand::Clear(arguments) => arguments.send_request(registry, |_, _, _| Ok(Request::ClearSchedule)),
    }
}
