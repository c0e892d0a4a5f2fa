//! A replica's side of dispatch. It runs on the management threads, and never waits for a worker or the disk.

use super::LEAD_TIME_MAX_S;
use super::answers::Answers;
use super::messages::{
    BATCH_SIZE_MAX, ClockRequest, ClockResponse, INVALID_SIGNATURE_COUNT_MAX, PendingRequest, Progress,
    ProgressRequest, RESPONSE_COMMAND_COUNT_MAX, Refusal, RefusalScope, RunningController, SignedCommand,
    SubmitRequest,
};
use super::recovery::Recovery;
use anyhow::{Context, Result, ensure};
use parking_lot::{FairMutex, Mutex};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::keys::OperatorKey;
use quorumloop_configuration::management::Handlers;
use quorumloop_controller::{Command, OrderError};
use quorumloop_engine::{CommandRefusal, Node, Shard};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{Digest, LoopId, Period, PublicKey, Time, VerifyingKey, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Instant;

struct Service {
    node: Node,
    operator_key: OperatorKey,
    started_at: Instant,
    /// Locked for one command at a time and in turn, so that clients can occupy only one core, and no request waits
    /// for the whole of another.
    answers: FairMutex<Answers>,
    /// By loop: the accepted commands that were pending at the last acceptance.
    accepted_commands: Mutex<BTreeMap<LoopId, Vec<SignedCommand>>>,
    recovery: Arc<Recovery>,
    /// By loop: the signed commands with an explicit sequence number that were pending on a peer at the start.
    reported_commands: Mutex<BTreeMap<LoopId, Vec<Command>>>,
}

/// Makes a replica node answer the requests of [`dispatch_commands`](super::dispatch_commands).
pub fn add_handlers(
    handlers: &mut Handlers,
    configuration: &Arc<Configuration>,
    node: &Node,
    operator_key: OperatorKey,
) {
    let answers = Answers::new(*operator_key.lock()).into();
    let service = Arc::new(Service {
        node: node.clone(),
        operator_key,
        started_at: Instant::now(),
        answers,
        accepted_commands: Mutex::default(),
        reported_commands: Mutex::default(),
        recovery: Recovery::new(configuration, node.get_id()).into(),
    });
    let (recovery_service, pending_service) = (service.clone(), service.clone());
    service
        .recovery
        .start_requests(configuration, move |signed, count| recovery_service.recover_command(signed, count));
    handlers.add_handler(move |PendingRequest| Ok(pending_service.list_pending_commands()));
    let (progress_service, site_loop_counts, node) = (service.clone(), count_site_loops(node), node.clone());
    handlers.add_handler(move |ClockRequest| {
        let read_time = |shard: &Shard| (shard.id, read_loop_time(&node, shard.loops.start));
        let times: BTreeMap<_, _> =
            node.get_shards().filter(|shard| has_reliable_time(&node, shard)).map(read_time).collect();
        Ok(ClockResponse {
            unconfirmed_shard_count: node.get_shards().count() - times.len(),
            times,
            loop_count: node.cluster.get_loop_count() as usize,
            site_loop_counts: site_loop_counts.clone(),
            controller: RunningController::new(&node.cluster),
        })
    });
    handlers.add_handler(move |ProgressRequest(commands)| {
        check_batch_size(&commands)?;
        Ok(commands.iter().map(|signed| progress_service.find_progress(signed).unwrap_or_default()).collect())
    });
    handlers.add_handler(move |SubmitRequest(commands)| service.submit_commands(&commands));
}

fn count_site_loops(node: &Node) -> BTreeMap<String, usize> {
    let (runs, mut counts) = (node.cluster.get_sites().get_runs(), BTreeMap::new());
    for loop_id in node.get_shards().flat_map(|shard| &shard.devices).map(|device| device.loops.start) {
        counts.insert(node.cluster.get_loop_name(loop_id).site_id.to_owned(), 0);
    }
    runs.iter().for_each(|run| _ = counts.get_mut(&run.site_id).map(|count| *count += run.loops.len()));
    counts
}

fn check_batch_size(commands: &[SignedCommand]) -> Result<()> {
    let count = commands.len();
    ensure!(count <= BATCH_SIZE_MAX, "the request has {count} commands, expected at most {BATCH_SIZE_MAX}");
    Ok(())
}

impl RefusalScope {
    fn create_refusal(self, reason: impl Display) -> Refusal {
        Refusal { reason: format!("{reason:#}"), scope: self, ..Refusal::default() }
    }
}

/// The published shift would be wrong from a step of the wall clock until a worker's next visit.
fn read_loop_time(node: &Node, loop_id: LoopId) -> Time {
    let clock = read_system_clock();
    node.find_timeline(loop_id).map_or(clock.now, |timeline| clock.monotonic + timeline.get_offset())
}

/// After a boot, the time is only the host's clock until the peers confirm it. A command that was dated by it would stay
/// pending for as long as that clock is ahead.
fn has_reliable_time(node: &Node, shard: &Shard) -> bool {
    node.timelines[usize::from(shard.id)].is_confirmed()
        || node.saved_timelines.get(&shard.id).is_some_and(|saved| saved.offset.is_some())
}

/// Returns the current period of one of the node's loops.
pub(super) fn read_loop_period(node: &Node, loop_id: LoopId) -> Period {
    node.cluster.settings.timing.get_period(read_loop_time(node, loop_id))
}

fn verify_signature(operator_key: &PublicKey, message: &[u8], signature: &[u8; 64]) -> Result<()> {
    ensure!(
        VerifyingKey::new(0, operator_key)?.verify_signature(message, signature),
        "the signature does not verify: the operator key, cluster_id, controller, period_us or numbering of loops differs"
    );
    Ok(())
}

impl Service {
    fn retain_pending_commands(&self, loop_id: LoopId, commands: &mut Vec<SignedCommand>) {
        let pending = self.node.command_mailbox.read_status(loop_id).unwrap_or_default().pending;
        commands.retain(|signed| Command::decode(&signed.frame).is_some_and(|command| pending.contains(&command)));
    }

    fn store_accepted_command(&self, signed: &SignedCommand) {
        let mut accepted = self.accepted_commands.lock();
        let commands = accepted.entry(signed.loop_id).or_default();
        self.retain_pending_commands(signed.loop_id, commands);
        commands.retain(|other| other.frame != signed.frame || other.is_resubmission());
        if commands.iter().all(|other| other.frame != signed.frame) {
            commands.push(signed.select_signature(true));
        }
    }

    fn list_pending_commands(&self) -> Vec<(u64, SignedCommand)> {
        let mut accepted = self.accepted_commands.lock();
        accepted.retain(|&loop_id, commands| {
            self.retain_pending_commands(loop_id, commands);
            !commands.is_empty()
        });
        let add_binding = |signed: &SignedCommand| (self.node.cluster.get_loop_binding(signed.loop_id), signed.clone());
        accepted.values().flatten().take(RESPONSE_COMMAND_COUNT_MAX).map(add_binding).collect()
    }

    /// Accepts a command from before this process that `holder_count` peers hold. Fails if the signature is invalid.
    ///
    /// `dispatch` has not reported it as refused if a correct replica holds it, or if it has a resubmission signature.
    fn recover_command(&self, signed: &SignedCommand, holder_count: usize) -> Result<()> {
        let (mailbox, loop_id) = (&self.node.command_mailbox, signed.loop_id);
        let Some((status, command)) = mailbox.read_status(loop_id).zip(Command::decode(&signed.frame)) else {
            return Ok(());
        };
        let period = read_loop_period(&self.node, loop_id);
        let is_accepted =
            holder_count >= WEAK_QUORUM_SIZE || (signed.is_resubmission() && command.activation_period > period);
        let has_explicit_sequence = command.issue.is_some_and(|issue| issue.has_explicit_sequence);
        if !(is_accepted || has_explicit_sequence)
            || !self.is_signed_before(signed, self.started_at)
            || status.pending.contains(&command)
        {
            return Ok(());
        }
        // One of 2 holders is correct and has verified it, possibly under an operator key that has been replaced since.
        if holder_count < WEAK_QUORUM_SIZE {
            let (message, signature) = self.get_signed_message(signed)?;
            let operator_key = *self.operator_key.lock();
            verify_signature(&operator_key, &message, signature)?;
        }
        let command = self.validate_command(signed)?;
        if is_accepted && mailbox.submit_command(loop_id, &command, period).is_ok() {
            self.store_accepted_command(signed);
            tracing::info!("recovered a pending command for loop {loop_id}: {}", self.describe_command(&command));
        } else if has_explicit_sequence {
            self.reported_commands.lock().entry(loop_id).or_default().push(command);
        }
        Ok(())
    }

    /// Compares an explicit sequence number with those of the commands that this replica has lost in its restart. A
    /// latching command does not wait for the peers' reports.
    fn check_lost_sequences(&self, loop_id: LoopId, command: &Command, period: Period) -> Result<(), Refusal> {
        let cluster = &self.node.cluster;
        if command.issue.is_some_and(|issue| issue.has_explicit_sequence)
            && cluster.find_shard(loop_id).is_some_and(|shard| !self.recovery.is_complete_for(&shard.replicas))
            && !cluster.program.is_latching_command(&command.values)
        {
            let reason = "it has just started, and needs the pending commands of 2 peers to check the sequence number";
            return Err(Refusal { is_late: true, ..RefusalScope::Replica.create_refusal(reason) });
        }
        let reported = self.reported_commands.lock();
        (reported.get(&loop_id).into_iter().flatten().filter(|other| other.activation_period > period))
            .try_for_each(|other| command.check_sequence_against(other, cluster.settings.timing.period_ns))
            .map_err(|error| RefusalScope::Replica.create_refusal(CommandRefusal::PendingSequence(error)))
    }

    /// Returns the signed bytes and the unverified signature.
    fn get_signed_message<'a>(&self, signed: &'a SignedCommand) -> Result<(Vec<u8>, &'a [u8; 64])> {
        let message = signed.get_signed_bytes(&self.node.cluster, signed.is_resubmission())?;
        let signature = if signed.is_resubmission() { &signed.resubmission_signature } else { &signed.signature };
        Ok((message, signature[..].try_into().ok().context("unsigned: expected a signature of 64 bytes")?))
    }

    fn find_progress(&self, signed: &SignedCommand) -> Option<Progress> {
        let (command, status) =
            (Command::decode(&signed.frame)?, self.node.command_mailbox.read_status(signed.loop_id)?);
        let period_ns = self.node.cluster.settings.timing.period_ns;
        let period = read_loop_period(&self.node, signed.loop_id);
        // The request is not authenticated, so its values must not reach the controller, as in `check_order`.
        let is_replaced = status
            .certified
            .find_newest()
            .is_some_and(|newest| newest.command.activation_period > command.activation_period)
            || status.certified.check_sequence(&command, period, period_ns).is_err();
        let is_pending = status.pending.contains(&command);
        let is_lost = self.is_signed_before(signed, self.started_at) && !is_pending;
        let get_end_period =
            |command: &Command| command.fallback.as_ref().map_or(command.expiry_period, |_| Period::MAX);
        let saved_successor = status.saved.find_newest().filter(|newest| {
            newest.command.activation_period >= command.activation_period
                && get_end_period(&newest.command) >= get_end_period(&command)
                && (is_replaced || !(is_pending || is_lost))
        });
        (status.find_saved_period(&command, period_ns).map(Progress::Saved))
            .or(status.find_effect_period(&command, period_ns).map(Progress::InEffect))
            .or(saved_successor.map(|newest| Progress::ReplacedOnDisk(newest.effect_period)))
            .or(is_replaced.then_some(Progress::Replaced))
            .or(is_lost.then_some(Progress::Lost))
    }

    fn is_signed_before(&self, signed: &SignedCommand, instant: Instant) -> bool {
        signed.signing_time < read_loop_time(&self.node, signed.loop_id) - instant.elapsed().as_nanos() as Time
    }

    fn submit_commands(&self, commands: &[SignedCommand]) -> Result<Vec<Option<Refusal>>> {
        check_batch_size(commands)?;
        self.recovery.wait_for_peers();
        let (mut response, mut invalid_count) = (Vec::new(), 0);
        for signed in commands {
            let answer = self.answer_submission(signed).unwrap_or_else(|error| {
                invalid_count += 1;
                Some(Refusal { has_invalid_signature: true, ..RefusalScope::Cluster.create_refusal(error) })
            });
            if let Some(Refusal { reason, .. }) = &answer {
                tracing::debug!("refused a command for loop {}: {reason}", signed.loop_id);
            }
            response.push(answer);
            if invalid_count == INVALID_SIGNATURE_COUNT_MAX {
                break;
            }
        }
        Ok(response)
    }

    /// Fails if the signature is invalid.
    fn answer_submission(&self, signed: &SignedCommand) -> Result<Option<Refusal>> {
        let is_resubmission = signed.is_resubmission();
        let (message, signature) = self.get_signed_message(signed)?;
        let digest = Digest::compute(&[signature, &message]);
        let mut answers = self.answers.lock();
        let operator_key = *self.operator_key.lock();
        answers.set_operator_key(operator_key);
        match answers.find_answer(&digest) {
            Some(answer) if answer.is_none() || !is_resubmission => return Ok(answer.clone()),
            Some(_) => {}
            None => verify_signature(&operator_key, &message, signature)?,
        }
        let may_be_forgotten = !is_resubmission && self.is_signed_before(signed, answers.complete_since);
        let answer = self.submit_command(signed, may_be_forgotten).err();
        answers.store_answer(digest, answer.clone());
        drop(answers);
        if answer.is_none() {
            self.store_accepted_command(signed);
        }
        Ok(answer)
    }

    /// Makes the checks whose result depends only on what is signed.
    fn validate_command(&self, signed: &SignedCommand) -> Result<Command> {
        let command = Command::decode(&signed.frame).context("the frame does not have the size of a command")?;
        command.validate_submission(&self.node.cluster.program, signed.loop_id)?;
        let Command { sequence, activation_period, expiry_period, issue, .. } = command;
        ensure!(issue.is_some(), "the command has no time of issue");
        self.check_lead_time(&command, self.node.cluster.settings.timing.get_period(signed.signing_time))?;
        ensure!(sequence != 0, "sequence is 0, expected at least 1");
        ensure!(
            expiry_period > activation_period,
            "the expiry is period {expiry_period}, expected after the activation in period {activation_period}"
        );
        Ok(command)
    }

    fn submit_command(&self, signed: &SignedCommand, may_be_forgotten: bool) -> Result<(), Refusal> {
        let command = &self.validate_command(signed).map_err(|error| RefusalScope::Cluster.create_refusal(error))?;
        let (cluster, mailbox, loop_id) = (&self.node.cluster, &self.node.command_mailbox, signed.loop_id);
        let (status, period) =
            (mailbox.read_status(loop_id).unwrap_or_default(), read_loop_period(&self.node, loop_id));
        // Someone else may have forwarded the operator's command first. That must not turn it into a refusal.
        if status.pending.contains(command)
            || status.find_effect_period(command, cluster.settings.timing.period_ns).is_some()
        {
            return Ok(());
        }
        if may_be_forgotten {
            let reason = "late: it was signed before this replica started or got the operator key";
            return Err(Refusal { is_late: true, ..RefusalScope::Process.create_refusal(reason) });
        }
        // An overtaken command is also late, and can be repeated.
        match status.certified.check_order(command, period, &cluster.get_command_rules()) {
            Ok(()) | Err(OrderError::Overtaken) => {}
            Err(error) => return Err(RefusalScope::Cluster.create_refusal(error)),
        }
        for (cause, due_period) in
            [("expired: the expiry", command.expiry_period), ("late: the activation", command.activation_period)]
        {
            if due_period <= period {
                let reason = format!("{cause} is period {due_period}, and it is period {period}");
                return Err(Refusal { is_late: true, ..RefusalScope::Replica.create_refusal(reason) });
            }
        }
        self.check_lost_sequences(loop_id, command, period)?;
        (self.check_lead_time(command, period).and_then(|()| Ok(mailbox.submit_command(loop_id, command, period)?)))
            .map_err(|error| RefusalScope::Replica.create_refusal(error))?;
        let loop_name = cluster.get_loop_name(loop_id);
        tracing::info!("accepted a command for loop {loop_id} ({loop_name}): {}", self.describe_command(command));
        Ok(())
    }

    fn describe_command(&self, command: &Command) -> String {
        let Command { sequence, activation_period, expiry_period, values, fallback, .. } = command;
        let fields = &self.node.cluster.program.get_description().command_fields;
        let format_values = |values: &[f32]| {
            Vec::from_iter(fields.iter().zip(values).map(|(field, value)| format!("{}={value}", field.name))).join(" ")
        };
        let expiry = (*expiry_period != Period::MAX).then(|| {
            let successor = fallback.as_deref().map_or("the previous command".into(), format_values);
            format!(" until {expiry_period}, then {successor}")
        });
        format!(
            "{}, sequence {sequence}, from period {activation_period}{}",
            format_values(values),
            expiry.unwrap_or_default()
        )
    }

    fn check_lead_time(&self, command: &Command, period: Period) -> Result<()> {
        let activation_period = command.activation_period;
        ensure!(
            activation_period - period
                <= self.node.cluster.settings.timing.get_period(LEAD_TIME_MAX_S * 1_000_000_000 - 1) + 1,
            "the activation is period {activation_period}, expected at most {LEAD_TIME_MAX_S} s ahead of period {period}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_engine::{Clock, Cluster, ExecutionMode, SensorDevice, Timing, create_sensor_workers, place_loops};
    use quorumloop_wire::SecretKey;

    struct SilentSensor;

    impl SensorDevice for SilentSensor {
        fn read_channels(&mut self, _: Period, _: &[f32], _: &mut [f32]) -> bool {
            false
        }
    }

    #[test]
    fn a_wall_clock_step_that_no_worker_has_seen_does_not_change_the_time_of_a_loop() {
        const HOUR: Time = 3_600_000_000_000;
        let mut registry = quorumloop_controller::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let program = registry.get("droop").unwrap().program.clone();
        let shards = place_loops(1, 1, 1, &[0, 1, 2, 3], &vec![4; program.get_description().sources.len()], 5);
        let keys = (0..6).map(|node_id| SecretKey([node_id; 32]).derive_public_key()).collect();
        let timing = Timing { period_ns: 2_000_000, delay_bound_ns: 200_000, sensor_delay_ns: 0 };
        let cluster = Cluster::new([1; 16], program, timing, ExecutionMode::Eager, 8, shards, keys).unwrap();
        let node = Node::new(cluster.into(), 4, &SecretKey([4; 32]), 1, 1).unwrap();
        // The workers publish the timeline before the wall clock steps forward by an hour.
        let clock = read_system_clock();
        let earlier_clock = Clock { now: clock.now - HOUR, ..clock };
        create_sensor_workers(node.clone(), earlier_clock, |_| Box::new(SilentSensor));
        let elapsed = read_loop_time(&node, 0) - earlier_clock.now;
        assert!((0..HOUR / 2).contains(&elapsed), "elapsed={elapsed}");
    }
}
