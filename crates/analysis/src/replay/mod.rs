//! Re-executes one loop of a recording, explains one of its periods, and writes it as CSV. `docs/replay.md` has
//! examples.
//!
//! The checker re-executes the steps and finds the causes of misses. This module joins its results by period.

mod csv_file;
mod evidence;
mod explanation;
mod rows;
mod shifts;
mod subject;
mod summary;

pub use summary::Summary;

use crate::checker::{Checker, Coverage, Probe, StepMeter, get_true_time};
use crate::manifest::Setup;
use crate::members::MemberTracker;
use anyhow::{Context, Result};
use csv_file::CsvFile;
use evidence::Evidence;
use explanation::Explanation;
use quorumloop_controller::{Program, Registry};
use quorumloop_engine::{Block, Record};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::RecordingReader;
use quorumloop_wire::{LoopId, Period, Time};
use rows::{Row, RowQueue};
use shifts::Shift;
use std::cell::RefCell;
use std::path::Path;
use subject::Subject;

#[derive(Clone, Copy, Debug, Default)]
pub struct Request<'a> {
    pub loop_id: LoopId,
    /// The period to explain, counted from time 0 or absolute. Absolute periods are far above any count.
    pub period: Option<Period>,
    pub csv_path: Option<&'a Path>,
}

#[derive(Debug)]
pub struct Replay {
    pub summary: Summary,
    /// The text for [`Request::period`].
    pub explanation: Option<String>,
}

/// Reads the recording in `directory` once, in bounded memory.
pub fn replay_directory(directory: &Path, registry: &Registry, request: Request) -> Result<Replay> {
    let setup = Setup::read_from(directory, registry)?;
    let mut reader = RecordingReader::open(directory)?;
    let members =
        MemberTracker::new(setup.get_members(setup.get_shard(request.loop_id)?.id), setup.scenario.timing).into();
    let mut replayer = Replayer::new(&setup, &members, request)?;
    while reader.read_chunk(|entry| replayer.push_entry(entry))? {}
    replayer.finish_replay()
}

struct Replayer<'a> {
    subject: Subject<'a>,
    coverage: Coverage,
    step_meter: StepMeter,
    checker: Checker,
    evidence: Option<Evidence<'a>>,
    results: Results<'a>,
}

/// Everything that consumes complete rows.
struct Results<'a> {
    program: &'a Program,
    rows: RowQueue,
    summary: Summary,
    csv_file: Option<CsvFile<'a>>,
    requested_period: Option<Period>,
    requested_row: Option<Row>,
}

impl Results<'_> {
    fn drain_probe(&mut self, probe: &mut Probe) -> Result<()> {
        probe.steps.drain(..).for_each(|step| self.rows.store_step(step));
        for (true_period, miss) in probe.verdicts.drain(..) {
            let row = self.rows.take_row(true_period, miss);
            self.summary.note_row(&row, self.program);
            self.csv_file.as_mut().map_or(Ok(()), |file| file.write_row(&row))?;
            if self.requested_period.is_some_and(|period| period == row.period || period == row.absolute_period) {
                self.requested_row = Some(row);
            }
        }
        if let Some(true_period) = probe.uncounted_period.take() {
            self.rows.take_row(true_period, None);
        }
        Ok(())
    }
}

impl<'a> Replayer<'a> {
    fn new(
        setup: &'a Setup,
        members: &'a RefCell<MemberTracker>,
        Request { loop_id, period, csv_path }: Request<'a>,
    ) -> Result<Self> {
        let shard = setup.get_shard(loop_id)?;
        let mut device_shards = setup.cluster.get_shards_of(shard.get_device(loop_id).actuator);
        let device_shard = device_shards.find(|part| part.id == shard.id).expect("the actuator node is in the shard");
        let subject = Subject { setup, shard: device_shard, members, loop_id };
        let mut checker = Checker::new(setup, shard, None)?;
        checker.get_probe().loop_id = Some(loop_id);
        let results = Results {
            program: &setup.cluster.program,
            rows: RowQueue::new(loop_id, &setup.cluster.settings),
            summary: Summary::new(setup, loop_id),
            csv_file: csv_path.map(|path| CsvFile::create(path, subject)).transpose()?,
            requested_period: period,
            requested_row: None,
        };
        let evidence = period.map(|period| Evidence::new(subject, period));
        Ok(Self {
            subject,
            coverage: Coverage::new(setup)?,
            step_meter: StepMeter::new(setup),
            checker,
            evidence,
            results,
        })
    }

    fn push_entry(&mut self, entry: Entry) -> Result<()> {
        self.coverage.note_entry(&entry)?;
        if let Entry::Block { shard, .. } | Entry::Lost { shard, .. } = entry
            && shard != self.subject.shard.id
        {
            return Ok(());
        }
        self.checker.check_entry(entry)?;
        let manifest = &self.subject.setup.manifest;
        self.subject.members.borrow_mut().note_entry(&entry, |clock| get_true_time(manifest, clock))?;
        self.results.rows.periods = self.coverage.scheduled_periods.clone();
        if let Entry::Block { node, bytes, .. } = entry {
            let block = Block::parse(bytes)?;
            let time = get_true_time(&self.subject.setup.manifest, block.clock);
            if self.subject.shard.devices[0].has_actuator(node) {
                self.note_shift(&block, time);
            }
            for record in block {
                let record = record?;
                self.results.rows.note_record(node, block.clock.now, record);
                let peer =
                    if let Record::LateHop { peer, .. } | Record::Dropped { peer, .. } = record { peer } else { node };
                if let Some(evidence) = &mut self.evidence
                    && [node, peer].iter().all(|&node| self.subject.setup.has_role(self.subject.shard, node))
                {
                    evidence.note_record(node, block.clock, time, record);
                }
            }
        } else if let Some(evidence) = &mut self.evidence {
            evidence.note_entry(entry, &self.coverage.scheduled_periods);
        }
        self.results.drain_probe(self.checker.get_probe())
    }

    /// `time` is the true time of `block`, which is from the actuator.
    fn note_shift(&mut self, block: &Block, time: Time) {
        let shift = Shift { from_true_time: self.step_meter.measure_offset(block.clock), from_wall_clock: block.shift };
        let true_period = self.subject.setup.scenario.timing.get_period(time);
        if self.results.rows.shifts.note_shift(true_period, shift)
            && let Some(evidence) = &mut self.evidence
        {
            evidence.note_shift(true_period, shift, &self.coverage.scheduled_periods);
        }
    }

    fn finish_replay(mut self) -> Result<Replay> {
        self.results.drain_probe(&mut self.checker.finish_checks(&self.coverage).probe)?;
        let Results { mut summary, csv_file, requested_row, rows, .. } = self.results;
        csv_file.map_or(Ok(()), CsvFile::finish_file)?;
        let first_period = self.coverage.scheduled_periods.start;
        summary.start_time = self.subject.find_utc_time(first_period, rows.shifts.get_shift(first_period));
        summary.is_complete = self.coverage.is_complete();
        let Some(evidence) = self.evidence else { return Ok(Replay { summary, explanation: None }) };
        let row = requested_row.with_context(|| {
            let (period, period_count) = (evidence.period, summary.period_count);
            let (first_period, changes) = (summary.first_period, summary.changes.join("; "));
            let changes = if changes.is_empty() { changes } else { format!(" of this loop ({changes})") };
            format!("period {period} is not in the recording, which has {period_count} periods{changes}, counted from {first_period}")
        })?;
        let explanation = Explanation { subject: self.subject, row: &row, evidence: &evidence }.to_string();
        Ok(Replay { summary, explanation: Some(explanation) })
    }
}
