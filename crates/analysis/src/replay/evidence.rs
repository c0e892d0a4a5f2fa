//! Collects what each node recorded about one period of one loop, and the incidents around it.

use super::shifts::Shift;
use super::subject::Subject;
use crate::checker::{ASYNCHRONY_PERIODS, hash_output};
use crate::export::FrameDigests;
use quorumloop_engine::{Clock, Decision, Record, RestartCause};
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_wire::{NodeId, Period, ReplicaSet, SignedBatch, Time, decode_floats, truncate_frame_digest};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A faulty replica can cause any number of records.
const EVENT_COUNT_MAX: usize = 64;

/// The recording node, the kind of the incident, and the peer that it concerns.
type IncidentKey = (NodeId, &'static str, Option<NodeId>);

/// Hashes of the result that a node recorded or signed.
#[derive(Clone, Copy)]
pub struct Claim {
    pub output_hash: u64,
    pub state_hash: Option<u64>,
}

pub struct Event {
    /// From the period's tick.
    pub time: Time,
    pub node: NodeId,
    pub text: String,
    pub claim: Option<Claim>,
}

pub struct Evidence<'a> {
    subject: Subject<'a>,
    /// As requested: from time 0, or absolute.
    pub period: Period,
    /// `None` until the start, and if the period is out of range.
    absolute_period: Option<Period>,
    /// The timeline minus true time, in the requested period.
    clock_offset: Time,
    first_period: Period,
    pub events: Vec<Event>,
    pub omitted_count: usize,
    /// Delays, drops and rejoins that can have affected the period: the latest of each kind.
    pub incidents: BTreeMap<IncidentKey, Event>,
    /// Each node's last start, stop or resumption between time 0 and the deadline.
    pub process_changes: BTreeMap<NodeId, Event>,
    /// The nodes of a deployment that have no records at the deadline.
    pub unrecorded_nodes: BTreeSet<NodeId>,
    /// The replica nodes that executed a slot for the period.
    pub deciders: Vec<NodeId>,
    digests: FrameDigests,
}

fn format_floats(bytes: &[u8]) -> String {
    format!("{:?}", decode_floats(bytes).collect::<Vec<_>>())
}

/// The first digits of the digest that `export` prints.
fn format_digest(digest: u64) -> String {
    format!("{:08x}", digest >> 32)
}

fn create_claim(setpoints: &[u8], state_hash: Option<u64>) -> Option<Claim> {
    Some(Claim { output_hash: hash_output(setpoints), state_hash })
}

impl<'a> Evidence<'a> {
    pub fn new(subject: Subject<'a>, period: Period) -> Self {
        let (events, incidents, process_changes, deciders) = Default::default();
        let (absolute_period, first_period, omitted_count) = (None, 0, 0);
        Self {
            subject,
            period,
            absolute_period,
            clock_offset: 0,
            first_period,
            events,
            omitted_count,
            incidents,
            process_changes,
            unrecorded_nodes: BTreeSet::new(),
            deciders,
            digests: FrameDigests::default(),
        }
    }

    /// In true time.
    fn find_tick(&self) -> Option<Time> {
        self.absolute_period.map(|period| self.subject.setup.scenario.timing.get_tick(period) - self.clock_offset)
    }

    /// `shift` applies from `true_period` on. `periods` are as for [`Self::note_entry`].
    pub fn note_shift(&mut self, true_period: Period, shift: Shift, periods: &Range<Period>) {
        let timing = self.subject.setup.scenario.timing;
        if self.find_tick().is_none_or(|tick| timing.round_to_periods(tick) >= true_period) {
            self.clock_offset = shift.from_true_time;
            self.select_period(periods);
        }
    }

    fn select_period(&mut self, periods: &Range<Period>) {
        let period_shift = self.subject.setup.scenario.timing.round_to_periods(self.clock_offset);
        let periods = periods.start + period_shift..periods.end + period_shift;
        let candidates = [periods.start.saturating_add(self.period), self.period];
        self.absolute_period = candidates.into_iter().find(|period| periods.contains(period));
    }

    /// Takes every entry that is not a block. `periods` are the true ones from time 0, if that is known.
    pub fn note_entry(&mut self, entry: Entry, periods: &Range<Period>) {
        self.first_period = periods.start;
        self.select_period(periods);
        let (Entry::Process { node, change, at }, Subject { setup, shard, .. }) = (entry, self.subject) else { return };
        let is_later = self.find_tick().is_some_and(|tick| at >= tick + setup.scenario.timing.period_ns);
        if is_later || !setup.has_role(shard, node) {
            return;
        }
        let text = match change {
            // A merge marks with these where a node's records end and resume, which says nothing about its process.
            ProcessChange::Killed if setup.manifest.deployment.is_some() => {
                self.process_changes.remove(&node);
                self.unrecorded_nodes.insert(node);
                return;
            }
            ProcessChange::Resumed if setup.manifest.deployment.is_some() => {
                self.unrecorded_nodes.remove(&node);
                return;
            }
            ProcessChange::Created => "was started",
            ProcessChange::Killed => "was killed",
            ProcessChange::Paused => "was paused",
            ProcessChange::Resumed => "was resumed",
            ProcessChange::DiskAlarm => return,
        };
        self.unrecorded_nodes.remove(&node);
        if let Some(tick) = self.find_tick() {
            self.process_changes.insert(node, Event { time: at - tick, node, text: text.into(), claim: None });
        }
    }

    /// `clock` is the reading of the record's block, and `time` the true time then.
    pub fn note_record(&mut self, node: NodeId, clock: Clock, time: Time, record: Record) {
        let (Some(period), Some(tick)) = (self.absolute_period, self.find_tick()) else { return };
        let (subject, time, period_ns) = (self.subject, time - tick, self.subject.setup.scenario.timing.period_ns);
        let is_requested = |loop_id, record_period| (loop_id, record_period) == (subject.loop_id, period);
        match record {
            Record::Frame { sample, recipients } if is_requested(sample.loop_id, sample.period) => {
                self.digests.store_frame(&sample);
                let digest = truncate_frame_digest(period, sample.source, sample.values);
                let frame = self.format_frame(sample.source, digest);
                let recipients = if recipients == ReplicaSet::ALL {
                    "all replicas".into()
                } else {
                    subject.format_replicas(recipients)
                };
                self.push_event(time, node, format!("sent {frame} to {recipients}"), None);
            }
            Record::Command(sample) if is_requested(sample.loop_id, sample.period) => self.digests.store_frame(&sample),
            Record::Decision(decision) if is_requested(decision.loop_id, decision.period) => {
                self.note_decision(node, clock, time, &decision)
            }
            Record::Votes { replica, payload } => self.note_votes(node, time, replica, payload, "verified"),
            Record::SurplusVotes { replica, payload } => self.note_votes(node, time, replica, payload, "did not need"),
            Record::Applied { loop_id, period, voters, delay, setpoints, .. } if is_requested(loop_id, period) => {
                let text =
                    format!("applied {}, signed by {}", format_floats(setpoints), subject.format_replicas(voters));
                self.push_event(time.saturating_add(delay), node, text, create_claim(setpoints, None));
            }
            Record::Missed { loop_id, first_period, period_count, setpoints }
                if loop_id == subject.loop_id && (0..period_count).contains(&(period - first_period)) =>
            {
                self.push_event(time, node, format!("signalled the miss and held {}", format_floats(setpoints)), None)
            }
            // Each is listed, because it takes several stalled workers to delay a node.
            Record::HostStall { duration } if (0..duration.saturating_add(period_ns)).contains(&time) => {
                let text = format!("had a worker that its host stalled for {} us", duration / 1000);
                self.push_event(time, node, text, None)
            }
            _ => self.note_incident(node, clock, time, record),
        }
    }

    fn note_votes(&mut self, node: NodeId, time: Time, replica: usize, payload: &[u8], verb: &str) {
        let (subject, period) = (self.subject, self.absolute_period);
        let statements = SignedBatch::parse(payload).into_iter().flat_map(|batch| batch.get_votes());
        for statement in statements.filter(|vote| vote.loop_id == subject.loop_id && Some(vote.period) == period) {
            let signer = subject.format_replicas(ReplicaSet::from_replica(replica));
            let kind = if statement.early_slot.is_some() { "early vote" } else { "vote" };
            let text = format!("{verb} the {kind} of {signer} for {}", format_floats(statement.setpoints));
            self.push_event(time, node, text, create_claim(statement.setpoints, None));
        }
    }

    fn push_event(&mut self, time: Time, node: NodeId, text: String, claim: Option<Claim>) {
        if self.events.len() < EVENT_COUNT_MAX {
            self.events.push(Event { time, node, text, claim });
        } else {
            self.omitted_count += 1;
        }
    }

    fn format_frame(&self, source: usize, digest: u64) -> String {
        let sources = &self.subject.setup.cluster.program.get_description().sources;
        let name = sources.get(source).map_or("command", |source| &source.name);
        format!("{name}={}", if digest == 0 { "absent".into() } else { format_digest(digest) })
    }

    fn note_decision(&mut self, node: NodeId, clock: Clock, time: Time, decision: &Decision) {
        let Decision { milestones, position, setpoints, state_hash, .. } = *decision;
        let frames = decision.frames.iter().enumerate();
        let frames =
            frames.filter(|&(source, &digest)| source < self.subject.shard.devices[0].sources.len() || digest != 0);
        let frames: Vec<_> = frames
            .map(|(source, &hash)| self.format_frame(source, self.digests.get_digest(decision.period, hash)))
            .collect();
        let ballot = if milestones.needed_recovery { ", after a recovery ballot" } else { "" };
        let stages = [
            (milestones.observed_at, "sent its observation".into()),
            (milestones.committed_at, "committed".into()),
            (milestones.decided_at, format!("decided slot {}: {}{ballot}", position.slot, frames.join(" "))),
        ];
        for (at, text) in stages.into_iter().filter(|&(at, _)| at != 0) {
            self.push_event(time - (clock.now - at), node, text, None);
        }
        let verb = if decision.was_candidate { "kept its eager result" } else { "computed" };
        let remark = if decision.is_output { "" } else { ", which it did not sign (too late, or not voting)" };
        let claim = create_claim(setpoints, Some(state_hash));
        self.push_event(time, node, format!("{verb} {}{remark}", format_floats(setpoints)), claim);
        if !self.deciders.contains(&node) {
            self.deciders.push(node);
        }
    }

    /// Keeps an incident that began before the deadline and ended recently enough to explain a miss.
    fn note_incident(&mut self, node: NodeId, clock: Clock, time: Time, record: Record) {
        let period_ns = self.subject.setup.scenario.timing.period_ns;
        let duration = if let Record::LateHop { caused_at, .. } = record { clock.now - caused_at } else { 0 };
        if time - duration < period_ns
            && time >= -ASYNCHRONY_PERIODS * period_ns
            && let Some((kind, peer, text)) = self.describe_incident(record, duration)
        {
            self.incidents.insert((node, kind, peer), Event { time, node, text, claim: None });
        }
    }

    /// Returns the incident's kind, peer and text.
    fn describe_incident(&self, record: Record, duration: Time) -> Option<(&'static str, Option<NodeId>, String)> {
        let subject = self.subject;
        Some(match record {
            Record::LateHop { peer, .. } => {
                let (name, duration_us) = (subject.get_name(peer), duration / 1000);
                ("late_hop", Some(peer), format!("handled a datagram from {name} {duration_us} us after its cause"))
            }
            Record::Dropped { peer, reason, count } => {
                let (name, reason) = (subject.get_name(peer), reason.get_name());
                (reason, Some(peer), format!("dropped {count} from {name}: {reason}"))
            }
            Record::Rejoined { loop_id, checkpoint_period, signers } if loop_id == subject.loop_id => {
                let (period, signers) = (checkpoint_period - self.first_period, subject.format_replicas(signers));
                ("rejoined", None, format!("rejoined from the checkpoint of period {period}, signed by {signers}"))
            }
            Record::Restarted { loop_id, cause } if loop_id == subject.loop_id => {
                let reason = match cause {
                    RestartCause::StateDiverged => "its state differed from its peers'",
                    RestartCause::StepFailed => "its step failed",
                    RestartCause::ClockSteppedBack => "its clock stepped back",
                };
                ("restarted", None, format!("restarted the loop: {reason}"))
            }
            Record::StepFailed { loop_id, period, cause, .. } if loop_id == subject.loop_id => {
                let (period, cause) = (period - self.first_period, String::from_utf8_lossy(cause));
                ("step_failed", None, format!("failed the step of period {period}: {cause}"))
            }
            Record::Stalled { loop_id, last_period, .. } if loop_id == subject.loop_id => {
                let period = last_period - self.first_period;
                ("stalled", None, format!("raised an alarm: nothing decided since period {period}"))
            }
            _ => return None,
        })
    }
}
