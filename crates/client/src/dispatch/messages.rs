//! The requests and responses of dispatch on the management channel.

use anyhow::{Result, ensure};
use quorumloop_configuration::RunningController;
use quorumloop_configuration::management::Request;
use quorumloop_controller::commands::{Action, Command, CommandState, get_state_size};
use quorumloop_controller::{COMMAND_FIELD_COUNT_MAX, LoopTime};
use quorumloop_engine::CommandStatus;
use quorumloop_wire::{ClusterId, Epoch, LoopId, Period, QUORUM_SIZE, ShardId, Time, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use zerocopy::{FromBytes, IntoBytes};

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop command 4";
/// The most loops in one request, which keeps it and its response below the size limits of the management channel.
pub(super) const BATCH_SIZE_MAX: usize = 704;
/// No correct replica reports more.
const SAVED_EPOCH_COUNT_MAX: usize = 4;

pub(super) fn check_batch_size(loop_count: usize) -> Result<()> {
    ensure!(loop_count <= BATCH_SIZE_MAX, "the request has {loop_count} loops, expected at most {BATCH_SIZE_MAX}");
    Ok(())
}

/// Asks for the times of a replica, and for the commands of these loops.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadRequest(pub Vec<LoopId>);

impl Request for ReadRequest {
    const NAME: &'static str = "read_commands";
    type Response = ReadResponse;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadResponse {
    pub clock: ClockResponse,
    /// In the order of the request; `None` for a loop of which the replica has no certified state.
    pub loops: Vec<Option<EncodedView>>,
}

/// The times of a replica, and the settings in which an operator's files may be outdated or ahead.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ClockResponse {
    /// The current time of each of the node's shards, unless it has not been confirmed since the host's boot.
    pub times: BTreeMap<ShardId, Time>,
    /// The shards that `times` omits.
    pub unconfirmed_shard_count: usize,
    /// The host's own clock.
    pub wall_time: Time,
    /// Of the whole cluster.
    pub loop_count: usize,
    /// By the id of each site of which the node has a loop.
    pub site_loop_counts: BTreeMap<String, usize>,
    pub controller: RunningController,
    /// Of the configuration that the node runs.
    #[serde(default)]
    pub generation: u32,
}

/// A [`LoopView`] on the wire.
#[derive(Serialize, Deserialize)]
pub(super) struct EncodedView {
    period: Period,
    #[serde(with = "hex")]
    time: Vec<u8>,
    /// Of a command part. The following two omit their trailing zeros.
    size: usize,
    #[serde(with = "hex")]
    certified: Vec<u8>,
    /// Empty if `is_saved`.
    #[serde(with = "hex")]
    saved: Vec<u8>,
    is_saved: bool,
    is_epoch_start: bool,
    #[serde(default)]
    member_generation: u32,
    #[serde(default)]
    last_executed_change: Option<Period>,
    #[serde(default)]
    saved_epochs: Vec<Epoch>,
}

/// One replica's claim about a loop's commands.
#[derive(Clone, Debug)]
pub(super) struct LoopView {
    /// That of its newest certified state.
    pub period: Period,
    pub time: LoopTime,
    pub certified: CommandState,
    /// Those on its disk; `None` if they equal `certified`.
    pub saved: Option<Box<CommandState>>,
    /// An epoch starts from `certified`, which still names the previous one.
    pub is_epoch_start: bool,
    /// See [`CommandStatus::member_generation`].
    pub member_generation: u32,
    /// See [`CommandStatus::last_executed_change`].
    pub last_executed_change: Option<Period>,
    /// See [`CommandStatus::list_saved_epochs`]. If it is empty, the report fits any epoch.
    pub saved_epochs: Vec<Epoch>,
}

/// Returns the newest of `views` that at least `count` of them equal.
pub(super) fn find_shared_view<'a>(
    views: impl Iterator<Item = &'a LoopView> + Clone,
    count: usize,
) -> Option<&'a LoopView> {
    let is_equal = |left: &LoopView, right: &LoopView| {
        (&left.certified, left.is_epoch_start) == (&right.certified, right.is_epoch_start)
            && (left.time.get_source(), left.time.find_offset()) == (right.time.get_source(), right.time.find_offset())
    };
    // Equal states still differ in their periods and in the lower bounds of their times, which grow together. A view counts only
    // if another is at least as late in both, and of 3 or more views, if another is at least as early in time.
    let get_bound = |view: &LoopView| view.time.get_interval().earliest;
    let is_shared = |view: &&LoopView| {
        let equal_views = views.clone().filter(|other| is_equal(view, other));
        let later_views =
            equal_views.clone().filter(|other| other.period >= view.period && get_bound(other) >= get_bound(view));
        let earlier_views = equal_views.clone().filter(|other| get_bound(other) <= get_bound(view));
        let equal_count = equal_views.count();
        equal_count >= count
            && later_views.count() >= WEAK_QUORUM_SIZE
            && (equal_count < QUORUM_SIZE || earlier_views.count() >= WEAK_QUORUM_SIZE)
    };
    views.clone().filter(is_shared).max_by_key(|view| view.period)
}

impl EncodedView {
    pub fn new(status: &CommandStatus) -> Option<Self> {
        let CommandStatus { certified, saved_bytes, member_generation, last_executed_change, .. } = status;
        let trim_zeros =
            |bytes: &[u8]| bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].to_vec();
        let is_saved = *saved_bytes == certified.bytes;
        (!certified.bytes.is_empty()).then(|| Self {
            period: certified.period,
            time: certified.time.as_bytes().into(),
            size: certified.bytes.len(),
            certified: trim_zeros(&certified.bytes),
            saved: if is_saved { Vec::new() } else { trim_zeros(saved_bytes) },
            is_saved,
            is_epoch_start: certified.is_epoch_start,
            member_generation: *member_generation,
            last_executed_change: *last_executed_change,
            saved_epochs: status.list_saved_epochs(),
        })
    }

    /// Returns `None` if a part is malformed.
    pub fn decode(self) -> Option<LoopView> {
        let decode_commands = |mut bytes: Vec<u8>| {
            bytes.resize(self.size.min(get_state_size(COMMAND_FIELD_COUNT_MAX)), 0);
            CommandState::decode(&bytes)
        };
        Some(LoopView {
            period: self.period,
            is_epoch_start: self.is_epoch_start,
            member_generation: self.member_generation,
            last_executed_change: self.last_executed_change,
            saved_epochs: self.saved_epochs.into_iter().take(SAVED_EPOCH_COUNT_MAX).collect(),
            time: LoopTime::read_from_bytes(&self.time).ok()?,
            certified: decode_commands(self.certified)?,
            saved: if self.is_saved { None } else { Some(decode_commands(self.saved)?.into()) },
        })
    }
}

/// A command for one loop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Submission {
    #[serde(rename = "loop")]
    pub loop_id: LoopId,
    /// Covers the loop's name, the controller and the period.
    pub binding: u64,
    #[serde(with = "hex")]
    pub frame: Vec<u8>,
}

/// The response has, for each command, a refusal, or `None` if the replica offers it.
#[derive(Serialize, Deserialize)]
pub(super) struct SubmitRequest {
    pub commands: Vec<Submission>,
    /// The Ed25519 signature of [`get_signed_bytes`], by the key that the frames name.
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
}

impl Request for SubmitRequest {
    const NAME: &'static str = "submit_commands";
    type Response = Vec<Option<Refusal>>;

    /// The check of a command that names an artifact reads the disk, and can run a controller.
    fn get_pool_name(&self) -> &'static str {
        let mut commands = self.commands.iter().filter_map(|submission| Command::decode(&submission.frame));
        match commands.any(|command| matches!(command.action, Action::Switch(_) | Action::LoadSchedule { .. })) {
            true => "submit_commands with artifacts",
            false => Self::NAME,
        }
    }
}

pub(super) fn get_signed_bytes(cluster_id: &ClusterId, commands: &[Submission]) -> Vec<u8> {
    let mut bytes = [SIGNATURE_CONTEXT, cluster_id].concat();
    for Submission { loop_id, binding, frame } in commands {
        bytes.extend(loop_id.to_le_bytes());
        bytes.extend(binding.to_le_bytes());
        bytes.extend((frame.len() as u32).to_le_bytes());
        bytes.extend(frame);
    }
    bytes
}

/// Why a replica does not offer a command.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Refusal {
    pub reason: String,
    /// The reason is the command itself, so every correct replica refuses it.
    pub is_invalid: bool,
    /// Whether its values and its fallback latch, if the frame says otherwise.
    pub latching_flags: Option<[bool; 2]>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_view(period: Period, lower_bound: Time) -> LoopView {
        let (time, certified) = (LoopTime::from_stored_timeline(lower_bound), CommandState::default());
        LoopView {
            period,
            time,
            certified,
            saved: None,
            is_epoch_start: false,
            member_generation: 0,
            last_executed_change: Default::default(),
            saved_epochs: Vec::new(),
        }
    }

    #[test]
    fn one_replica_chooses_no_time_outside_those_of_the_others() {
        let correct_views = [10, 11, 12].map(|period| create_view(period, period * 100));
        for (period, lower_bound) in [0, 10, 11, 12, 99].into_iter().flat_map(|period| [0, 9999].map(|it| (period, it)))
        {
            let false_view = create_view(period, lower_bound);
            for correct_count in [2, 3] {
                let view = find_shared_view(correct_views[..correct_count].iter().chain([&false_view]), QUORUM_SIZE);
                assert!(view.is_some() || correct_count < 3);
                assert!(view.is_none_or(|view| (1000..=1200).contains(&view.time.get_interval().earliest)), "{view:?}");
            }
        }
    }
}

#[cfg(test)]
mod parser_tests {
    use super::*;
    use quorumloop_configuration::management::Handlers;

    #[test]
    fn a_mutated_submission_reaches_its_handler_only_as_valid_json() {
        const HANDLER_ERROR: &str = "the handler was called";
        let mut handlers = Handlers::default();
        handlers.add_handler(|SubmitRequest { commands, .. }| {
            commands.iter().for_each(|command| _ = Command::decode(&command.frame));
            anyhow::bail!(HANDLER_ERROR)
        });
        let (nesting, mut call_count) = ("[".repeat(10_000), 0);
        let tokens =
            ["", "00", "ff", "-", "1e999", "18446744073709551616", "null", "\"", "\\ud800", "é", "}", &nesting];
        for seed in 0..5000 {
            let mut generator = fastrand::Rng::with_seed(seed);
            let frame = (0..generator.usize(..100)).map(|_| generator.u8(..)).collect();
            let arguments =
                SubmitRequest { commands: vec![Submission { loop_id: 0, binding: 0, frame }], signature: Vec::new() };
            let envelope =
                serde_json::json!({ "name": SubmitRequest::NAME, "nonce": "00".repeat(16), "arguments": arguments });
            let mut bytes = envelope.to_string().into_bytes();
            let index = generator.usize(..bytes.len() - 2);
            bytes.splice(index..index + generator.usize(..3), generator.choice(tokens).unwrap().bytes());
            if handlers.answer_request(&bytes).unwrap_err().to_string() == HANDLER_ERROR {
                assert!(serde_json::from_slice::<serde_json::Value>(&bytes).is_ok(), "seed {seed}");
                call_count += 1;
            }
        }
        assert!((100..2500).contains(&call_count), "call_count is {call_count}");
    }
}
