//! Opens the recording that `check`, `export`, `replay` or `merge` is given, which for a deployment may have parts.

use super::memory_limit::limit_memory;
use crate::merge::{NothingApplied, Part, list_damaged_segments, merge_part, split_recordings};
use crate::time_of_day::{TimeNotRecorded, TimeOfDay};
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumloop_analysis::manifest::{DamagedSegment, Setup};
use quorumloop_controller::{Registration, Registry};
use quorumloop_engine::LoopName;
use quorumloop_recorder::{IncidentFile, Severity, find_node_recordings};
use quorumloop_wire::LoopId;
use std::io::Write;
use std::path::{Path, PathBuf};

#[derive(Args)]
pub struct RecordingArguments {
    /// The module or C library that the recording was made with. Repeat the option for each that was deployed. Loading a
    /// library runs its code, so a recording cannot select it
    #[arg(long, value_name = "LIBRARY")]
    controller_library: Vec<PathBuf>,
    /// If a deployment has saved several incidents, or its settings changed: the part to read, from 1 [default: all for
    /// check, else the last that has applied setpoints or more than a minor cause]
    #[arg(long, value_name = "N")]
    part: Option<usize>,
    /// Read the part with this time, such as 14:03:07 (UTC), 15:03+01:00 or 2027-01-08T14:03:07.25Z. replay explains
    /// the loop's first miss within the last digit of the time, or else the period at its start
    #[arg(long, value_name = "TIME")]
    pub time: Option<TimeOfDay>,
    /// Stop with an error beyond this much memory [default: 64, plus 512 times the size of the recording]
    #[arg(long, value_name = "MIB")]
    memory_limit_mib: Option<u64>,
}

/// The parts that a command reads unless the user selects one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DefaultParts {
    All,
    Last,
}

/// Returns the loop of the recording in `directory` that `text` names, by its number or as `SITE/NAME`.
pub fn find_loop(text: &str, directory: &Path, registry: &Registry) -> Result<LoopId> {
    let setup = Setup::read_from(directory, registry)?;
    let named_loops = text
        .rsplit_once('/')
        .map_or(Vec::new(), |(site_id, name)| setup.list_named_loops(LoopName::new(site_id, name)));
    ensure!(
        named_loops.len() < 2,
        "the loops {named_loops:?} have had the name {text} in this recording: pass one number"
    );
    let example = setup.cluster.get_loop_name(setup.cluster.shards[0].loops.start);
    let loop_id = text.parse().ok().or(named_loops.first().copied());
    loop_id.with_context(|| format!("--loop is {text:?}, expected a recorded loop's number or name, such as {example}"))
}

/// Returns `registry` without `libraries`, and otherwise one in which a name selects only their controllers.
pub fn select_registry(libraries: &[PathBuf], registry: &Registry) -> Result<Registry> {
    #[expect(unsafe_code, reason = "this is the C boundary")]
    // SAFETY: the user has named these libraries on the command line.
    let libraries = libraries.iter().map(|path| unsafe { Registration::load_library(path) });
    let libraries = libraries.collect::<Result<Vec<_>, _>>()?;
    Ok(if libraries.is_empty() { registry.clone() } else { registry.with_libraries(libraries) })
}

impl RecordingArguments {
    /// Returns the controllers that a recording may use: the named libraries, and those of `registry`.
    pub fn select_registry(&self, registry: &Registry) -> Result<Registry> {
        select_registry(&self.controller_library, registry)
    }

    /// Calls `merge` for the selected parts of `recordings`, and passes over those without a period.
    /// `notes` gets the name of each part, if there are several. If all are selected, it returns every damaged segment.
    pub fn visit_parts(
        &self,
        recordings: &[Vec<PathBuf>],
        registry: &Registry,
        default_parts: DefaultParts,
        notes: &mut dyn Write,
        mut merge: impl FnMut(&Part, &mut dyn Write) -> Result<()>,
    ) -> Result<Vec<DamagedSegment>> {
        quorumloop_daemon::log::start_log();
        limit_memory(recordings.iter().flatten(), self.memory_limit_mib)?;
        let (mut parts, mut damaged_segments) = split_recordings(recordings, registry)?;
        let (part_count, mut numbers) = (parts.len(), (1..=parts.len()).collect::<Vec<_>>());
        if let Some(number) = self.part {
            ensure!(numbers.contains(&number), "--part is {number}, expected 1 to {part_count}");
            numbers = vec![number];
        } else if default_parts == DefaultParts::Last {
            numbers.reverse();
            numbers.sort_by_key(|number| parts[number - 1].unconfirmed_clock.is_some());
        }
        if let Some(time) = &self.time {
            numbers.retain(|number| {
                let Part { incident: Some(IncidentFile { interval_s, .. }), shift_s, .. } = &parts[number - 1] else {
                    return true;
                };
                [0, *shift_s].iter().any(|shift_s| {
                    time.is_within(
                        &(interval_s.start.saturating_sub(*shift_s)..interval_s.end.saturating_sub(*shift_s)),
                    )
                })
            });
            let intervals_s =
                numbers.iter().filter_map(|number| Some(&parts[number - 1].incident.as_ref()?.interval_s));
            let is_ambiguous = intervals_s.clone().map(|interval_s| interval_s.end).min()
                < intervals_s.map(|interval_s| interval_s.start).max();
            if numbers.is_empty() || is_ambiguous && default_parts == DefaultParts::Last {
                parts
                    .iter()
                    .zip(1..)
                    .for_each(|(part, number)| _ = writeln!(notes, "Part {number} of {part_count}: {part}"));
                numbers.sort();
                ensure!(
                    numbers.is_empty(),
                    "the parts {numbers:?} all have this time: add seconds to --time, or give --part"
                );
                bail!(TimeNotRecorded(time.clone()));
            }
        }
        let (mut has_merged, mut last_error) = (false, None);
        // Unless the user selects one, a part without applied setpoints is passed over, as one of a stop, if its cause is minor.
        let is_default = default_parts == DefaultParts::Last && self.time.is_none() && numbers.len() > 1;
        let attempts = numbers.iter().filter(|_| is_default).map(|&number| (number, true));
        for (number, needs_application) in attempts.chain(numbers.iter().map(|&number| (number, false))) {
            let is_minor = parts[number - 1].incident.as_ref().is_none_or(|file| file.severity == Severity::Minor);
            parts[number - 1].needs_application = needs_application && is_minor;
            if part_count > 1 || parts[number - 1].incident.is_some() {
                _ = writeln!(notes, "Part {number} of {part_count}: {}", parts[number - 1]);
            }
            match merge(&parts[number - 1], notes) {
                Err(error) if part_count > 1 && (error.is::<NothingApplied>() || error.is::<TimeNotRecorded>()) => {
                    _ = writeln!(notes, "Skipped: {error}.");
                    last_error = Some(error);
                }
                Err(error) => return Err(error),
                Ok(()) if default_parts == DefaultParts::Last => return Ok(Vec::new()),
                Ok(()) => has_merged = true,
            }
        }
        last_error.filter(|_| !has_merged).map_or(Ok(()), Err)?;
        if self.part.is_some() || self.time.is_some() {
            return Ok(Vec::new());
        }
        damaged_segments.extend(list_damaged_segments(recordings));
        Ok(damaged_segments)
    }

    /// Passes `directory` to `read_directory` or, if it holds the data directories of deployed nodes, a temporary merge
    /// of each selected part. `notes` first gets what the controller in `registry` cannot re-execute. The result is that of
    /// [`Self::visit_parts`].
    pub fn read_recording(
        &self,
        directory: &Path,
        registry: &Registry,
        default_parts: DefaultParts,
        notes: &mut dyn Write,
        mut read_directory: impl FnMut(&Path) -> Result<()>,
    ) -> Result<Vec<DamagedSegment>> {
        let mut read_merged = |directory: &Path, notes: &mut dyn Write| {
            let setup = Setup::read_from(directory, registry)?;
            if let Some(limitation) = setup.describe_limitation() {
                _ = writeln!(notes, "{limitation}");
            }
            read_directory(directory)
        };
        // Incidents may have been copied beside the result of `merge` since it was written.
        let is_scenario = directory.join(quorumloop_files::recording::FILE_NAME).exists()
            && (find_node_recordings(directory).is_empty()
                || Setup::read_from(directory, registry)?.manifest.deployment.is_none());
        let recordings = if is_scenario { Vec::new() } else { find_node_recordings(directory) };
        if recordings.is_empty() {
            ensure!(self.part.is_none_or(|number| number == 1), "{} has only one part", directory.display());
            limit_memory([directory.to_owned()].iter(), self.memory_limit_mib)?;
            return read_merged(directory, notes).map(|()| Vec::new());
        }
        self.visit_parts(&recordings, registry, default_parts, notes, |part, notes| {
            let merged = tempfile::tempdir().context("cannot create a temporary directory for the merged recording")?;
            merge_part(part, merged.path())?;
            read_merged(merged.path(), notes)
        })
    }
}
