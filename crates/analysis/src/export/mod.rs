//! Prints a recording as JSON Lines. `docs/recordings.md` lists the fields.

mod digests;
mod line;

use crate::checker::{Coverage, StepMeter, Vote, VoteStore, get_true_time};
use crate::manifest::{NodeKeys, Setup};
use crate::members::{Member, MemberTracker};
use anyhow::{Context, Result};
use arrayvec::ArrayVec;
pub(crate) use digests::FrameDigests;
use line::{Floats, Hex, Line, SignedVote};
use quorumloop_controller::{COMMAND_SOURCE, Registry};
use quorumloop_engine::{Block, Decision, Device, Record, Shard};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::RecordingReader;
use quorumloop_scenario::find_replica_number;
use quorumloop_wire::{
    LoopId, MerkleTree, NodeId, OutputStatement, Period, REPLICA_COUNT, ReplicaSet, SOURCE_COUNT_MAX, Sample, ShardId,
    SignedBatch, Time, VerifyingKey, truncate_frame_digest,
};
use serde_json::value::to_raw_value;
use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;

/// Writes the events of `loops`, or of all loops, from time 0 to the scenario's end. A closed pipe is not an error.
pub fn export_directory(
    directory: &Path,
    registry: &Registry,
    loops: Option<&[LoopId]>,
    output: impl Write,
) -> Result<()> {
    let setup = Setup::read_from(directory, registry)?;
    let loop_id_end = setup.cluster.get_loop_id_end() as usize;
    let mut states: Vec<_> = (0..loop_id_end).map(|_| loops.is_none().then(LoopState::default)).collect();
    for &loop_id in loops.unwrap_or_default() {
        setup.get_shard(loop_id)?;
        states[loop_id as usize] = Some(LoopState::default());
    }
    let printer =
        Printer { setup: &setup, periods: 0..0, period_shift: 0, output: BufWriter::with_capacity(1 << 16, output) };
    let (step_meter, period_shifts) = (StepMeter::new(&setup), vec![0; loop_id_end]);
    match (Exporter { printer, loops: states, step_meter, period_shifts }).export_entries(directory) {
        Err(error)
            if error.downcast_ref::<io::Error>().is_some_and(|cause| cause.kind() == io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// A payload of votes with its Merkle nodes.
struct Batch {
    payload: Box<[u8]>,
    tree: MerkleTree,
}

#[derive(Default)]
struct LoopState {
    /// By actuator node of a pair, since each applies by its own votes. Each vote has its batch and its index there.
    votes: [VoteStore<(Rc<Batch>, usize)>; 2],
    /// By sensor node of a pair, since the replicas can decide either's frame.
    frames: [PendingFrames; 2],
    digests: FrameDigests,
}

/// The readings of one period, held back because a later record may override them.
#[derive(Default)]
struct PendingFrames {
    period: Period,
    /// By source and replica.
    readings: [[Vec<u8>; REPLICA_COUNT]; SOURCE_COUNT_MAX],
}

/// Returns 1 for the second actuator node of a pair, and otherwise 0.
fn get_actuator_index(shard: &Shard, node: NodeId) -> usize {
    shard.devices.iter().any(|device| device.second_actuator == Some(node)).into()
}

/// The number in a replica node's name.
fn get_replica_number(node: NodeId) -> usize {
    find_replica_number(node).unwrap_or_default()
}

struct Printer<'a, W: Write> {
    setup: &'a Setup,
    periods: Range<Period>,
    /// How far the timeline of the current loop's actuator node is ahead of true time.
    period_shift: Period,
    output: BufWriter<W>,
}

impl<W: Write> Printer<'_, W> {
    fn print_line(&mut self, line: &Line) -> io::Result<()> {
        line.write_to(&mut self.output)
    }

    /// The absolute periods that are exported.
    fn get_periods(&self) -> Range<Period> {
        self.periods.start + self.period_shift..self.periods.end + self.period_shift
    }

    fn find_period(&self, absolute_period: Period) -> Option<Period> {
        let periods = self.get_periods();
        periods.contains(&absolute_period).then(|| absolute_period - periods.start)
    }

    fn convert_time(&self, time: Time) -> i64 {
        time.saturating_sub(self.setup.scenario.timing.get_tick(self.periods.start)).div_euclid(1000)
    }

    fn flush_frames(&mut self, shard: &Shard, r#loop: LoopId, frames: &mut PendingFrames) -> io::Result<()> {
        if let Some(period) = self.find_period(frames.period) {
            for (source, variants) in frames.readings.iter().enumerate() {
                let copies = variants.iter().zip(&shard.replicas).filter(|(bytes, _)| !bytes.is_empty());
                let copies: ArrayVec<_, REPLICA_COUNT> = copies.collect();
                // Usually all replicas got the same readings, which are then hashed and formatted once.
                for group in copies.chunk_by(|first, second| first.0 == second.0) {
                    let bytes = group[0].0;
                    let digest = truncate_frame_digest(frames.period, source, bytes);
                    let readings = &to_raw_value(&Floats(bytes))?;
                    for &(_, &node) in group {
                        let (replica, digest) = (get_replica_number(node), Hex(digest.to_be_bytes()));
                        self.print_line(&Line::Frame { r#loop, period, source, replica, digest, readings })?;
                    }
                }
            }
        }
        frames.readings.as_flattened_mut().iter_mut().for_each(Vec::clear);
        Ok(())
    }

    fn print_decision(&mut self, shard: &Shard, node: NodeId, decision: &Decision, time: Time) -> io::Result<()> {
        let Some(period) = self.find_period(decision.period) else { return Ok(()) };
        let frames = decision.frames.map(|digest| (digest != 0).then_some(Hex(digest.to_be_bytes())));
        self.print_line(&Line::Decision {
            r#loop: decision.loop_id,
            replica: get_replica_number(node),
            epoch: decision.position.epoch,
            slot: decision.position.slot,
            period,
            frames: &frames[..shard.devices[0].sources.len()],
            command: &frames[COMMAND_SOURCE],
            setpoints: Floats(decision.setpoints),
            state_digest: Hex(decision.state_hash.to_be_bytes()),
            time_us: self.convert_time(time),
        })
    }
}

/// Returns the one of `members` that has signed `batch`, and its key. A node has several keys only if its host was replaced.
fn find_signer<'a>(setup: &'a Setup, members: &[Member], batch: &SignedBatch) -> Option<(NodeId, &'a NodeKeys)> {
    let mut candidates = members.iter().flat_map(|&Member { node, .. }| {
        setup.get_alternative_keys(node).chain([&setup.manifest.nodes[usize::from(node)]]).map(move |keys| (node, keys))
    });
    let last_candidate = candidates.next_back()?;
    let has_signed = |&(node, keys): &(NodeId, &NodeKeys)| {
        let parts = batch.compute_root(&mut MerkleTree::default()).ok().zip(VerifyingKey::new(node, &keys.into()).ok());
        parts.is_some_and(|(root, key)| root.verify_signature(&setup.cluster.id, node, &key))
    };
    candidates.find(has_signed).or(Some(last_candidate))
}

fn create_signed_vote<'a>(
    setup: &'a Setup,
    members: &[Member],
    batch: &'a Batch,
    index: usize,
) -> Option<SignedVote<'a>> {
    let signed = SignedBatch::parse(&batch.payload).expect("the payload was parsed before it was stored");
    let leaf_index = usize::from(signed.proof.first_index) + index;
    let statement = signed.get_statements().nth(index).expect("the index is that of a statement");
    let (vote, has_trips) = (OutputStatement::parse(statement).ok()?, statement[0] & OutputStatement::TRIPS_FLAG != 0);
    let (node_id, keys) = find_signer(setup, members, &signed)?;
    Some(SignedVote {
        replica: get_replica_number(node_id),
        node_id,
        public_key: Hex(&keys.signing_key),
        cluster_id: Hex(&setup.cluster.id),
        slot: vote.early_slot,
        trips: has_trips.then(|| Hex(vote.trips.to_bits().to_le_bytes())),
        statement: Hex(statement),
        leaf_index,
        leaf_count: signed.proof.leaf_count,
        path: batch.tree.get_path(leaf_index..leaf_index + 1).into_iter().map(Hex).collect(),
        signature: Hex(signed.proof.signature),
    })
}

struct Exporter<'a, W: Write> {
    printer: Printer<'a, W>,
    /// `None` for a loop that is not selected.
    loops: Vec<Option<LoopState>>,
    step_meter: StepMeter,
    /// By loop, for [`Printer::period_shift`].
    period_shifts: Vec<Period>,
}

impl<W: Write> Exporter<'_, W> {
    fn export_entries(&mut self, directory: &Path) -> Result<()> {
        let setup = self.printer.setup;
        let (mut reader, mut coverage) = (RecordingReader::open(directory)?, Coverage::new(setup)?);
        let shards = &setup.cluster.shards;
        let is_selected = |shard: &Shard| shard.loops.clone().any(|loop_id| self.loops[loop_id as usize].is_some());
        let create_tracker = |shard: &Shard| MemberTracker::new(setup.get_members(shard.id), setup.scenario.timing);
        let selected_shards = shards.iter().filter(|shard| is_selected(shard));
        let mut selection = BTreeMap::from_iter(selected_shards.map(|it| (it.id, (it.clone(), create_tracker(it)))));
        let mut generations = BTreeMap::new();
        while reader.read_chunk(|entry| {
            coverage.note_entry(&entry)?;
            self.printer.periods = coverage.scheduled_periods.clone();
            let shard_ids = if let Entry::Block { shard, .. } = entry { shard..=shard } else { 0..=ShardId::MAX };
            for (_, (shard, members)) in selection.range_mut(shard_ids).filter(|(_, it)| it.1.has_replacements()) {
                members.note_entry(&entry, |clock| get_true_time(&setup.manifest, clock))?;
                shard.replicas = members.get_replicas(Period::MAX).collect();
            }
            match entry {
                Entry::Block { node, shard, bytes } => {
                    selection.get(&shard).map_or(Ok(()), |(shard, _)| self.export_block(shard, node, bytes))
                }
                Entry::Generation { node, generation, at }
                    if generations.insert(node, generation).is_some_and(|previous| previous != generation)
                        && !self.printer.periods.is_empty() =>
                {
                    let (node, time_us) = (setup.get_node_name(node), self.printer.convert_time(at));
                    Ok(self.printer.print_line(&Line::Generation { node, generation, time_us })?)
                }
                _ => Ok(()),
            }
        })? {}
        for (shard, loop_id) in selection.values().flat_map(|(shard, _)| shard.loops.clone().map(move |id| (shard, id)))
        {
            if let Some(state) = &mut self.loops[loop_id as usize] {
                self.printer.period_shift = self.period_shifts[loop_id as usize];
                state.frames.iter_mut().try_for_each(|frames| self.printer.flush_frames(shard, loop_id, frames))?;
            }
        }
        Ok(self.printer.output.flush()?)
    }

    fn export_block(&mut self, shard: &Shard, node: NodeId, bytes: &[u8]) -> Result<()> {
        let block = Block::parse(bytes)?;
        let clock_offset = self.step_meter.measure_offset(block.clock);
        let time = block.clock.now - clock_offset;
        if let Some(Device { loops, .. }) = shard.devices.iter().find(|device| device.has_actuator(node)) {
            let period_shift = self.printer.setup.scenario.timing.round_to_periods(clock_offset);
            self.period_shifts[loops.start as usize..loops.end as usize].fill(period_shift);
        }
        for record in block {
            match record.context("malformed record")? {
                Record::Frame { sample, recipients } => self.store_frame(shard, node, sample, recipients)?,
                Record::Command(sample) => self.store_frame(shard, node, sample, ReplicaSet::EMPTY)?,
                Record::Votes { replica, payload } => {
                    self.store_votes(get_actuator_index(shard, node), replica, payload, block.clock.now)?
                }
                record => self.export_record(shard, node, record, time)?,
            }
        }
        Ok(())
    }

    fn store_frame(&mut self, shard: &Shard, node: NodeId, sample: Sample, recipients: ReplicaSet) -> io::Result<()> {
        let Some(Some(state)) = self.loops.get_mut(sample.loop_id as usize) else { return Ok(()) };
        state.digests.store_frame(&sample);
        let device = shard.devices.iter().find(|device| device.loops.contains(&sample.loop_id));
        let is_second_node = device.and_then(|device| device.find_second_sensor(sample.source)) == Some(node);
        let frames = &mut state.frames[usize::from(is_second_node)];
        if sample.period != frames.period && sample.source != COMMAND_SOURCE {
            self.printer.period_shift = self.period_shifts[sample.loop_id as usize];
            self.printer.flush_frames(shard, sample.loop_id, frames)?;
            frames.period = sample.period;
        }
        recipients.iter().for_each(|replica| sample.values.clone_into(&mut frames.readings[sample.source][replica]));
        Ok(())
    }

    fn store_votes(&mut self, actuator_index: usize, replica: usize, payload: &[u8], now: Time) -> Result<()> {
        let (signed, mut tree) = (SignedBatch::parse(payload)?, MerkleTree::default());
        signed.compute_root(&mut tree)?;
        let batch = Rc::new(Batch { payload: payload.into(), tree });
        let period = self.printer.setup.scenario.timing.get_period(now);
        for (index, statement) in signed.get_statements().enumerate() {
            if let Ok(statement) = OutputStatement::parse(statement)
                && let Some(Some(state)) = self.loops.get_mut(statement.loop_id as usize)
            {
                state.votes[actuator_index].store_vote(replica, &statement, (batch.clone(), index), period);
            }
        }
        Ok(())
    }

    fn export_record(&mut self, shard: &Shard, node: NodeId, record: Record, time: Time) -> io::Result<()> {
        let (Record::Decision(Decision { loop_id, .. })
        | Record::Applied { loop_id, .. }
        | Record::Missed { loop_id, .. }
        | Record::Rejoined { loop_id, .. }) = record
        else {
            return Ok(());
        };
        let Some(Some(state)) = self.loops.get_mut(loop_id as usize) else { return Ok(()) };
        let (printer, r#loop) = (&mut self.printer, loop_id);
        printer.period_shift = self.period_shifts[loop_id as usize];
        let (setup, periods, time_us) = (printer.setup, printer.get_periods(), printer.convert_time(time));
        match record {
            Record::Decision(mut decision) => {
                if let Some(replica) = shard.replicas.iter().position(|&replica| replica == node) {
                    state.digests.note_decision(replica, decision.period);
                }
                decision.frames = decision.frames.map(|hash| state.digests.get_digest(decision.period, hash));
                let has_frame = decision.frames != [0; _];
                for frames in state.frames.iter_mut().filter(|frames| has_frame && frames.period == decision.period) {
                    printer.flush_frames(shard, loop_id, frames)?;
                }
                printer.print_decision(shard, node, &decision, time)?;
            }
            Record::Applied { epoch, period: absolute_period, voters, delay, setpoints, .. } => {
                let vote = Vote::new(&OutputStatement {
                    loop_id,
                    epoch,
                    period: absolute_period,
                    trips: Default::default(),
                    early_slot: None,
                    setpoints,
                });
                let stored_votes = &mut state.votes[get_actuator_index(shard, node)];
                if let Some(period) = printer.find_period(absolute_period) {
                    let support = stored_votes.find_support(vote, voters, setup.cluster.settings.get_vote_quorum());
                    let votes = voters.iter().filter_map(|replica| {
                        let (batch, index) = stored_votes.find_vote(replica, vote, support.early_slot)?;
                        create_signed_vote(setup, setup.get_members(shard.id).get_members(replica), batch, *index)
                    });
                    let (votes, setpoints) = (votes.collect(), Floats(setpoints));
                    let time_us = printer.convert_time(time.saturating_add(delay));
                    let line = Line::Applied { r#loop, period, setpoints, time_us, epoch, absolute_period, votes };
                    printer.print_line(&line)?;
                }
                stored_votes.discard_through(absolute_period);
            }
            Record::Missed { first_period, period_count, setpoints, .. } => {
                for period in first_period.max(periods.start)..(first_period + period_count).min(periods.end) {
                    let (period, setpoints) = (period - periods.start, Floats(setpoints));
                    printer.print_line(&Line::Missed { r#loop, period, setpoints, time_us })?;
                }
            }
            Record::Rejoined { checkpoint_period, signers, .. } if time_us >= 0 && !periods.is_empty() => {
                let nodes = signers.iter().filter_map(|replica| shard.replicas.get(replica));
                let signers = nodes.map(|&node| get_replica_number(node)).collect();
                let (replica, checkpoint_period) = (get_replica_number(node), checkpoint_period - periods.start);
                printer.print_line(&Line::Rejoined { r#loop, replica, checkpoint_period, signers, time_us })?;
            }
            _ => {}
        }
        Ok(())
    }
}
