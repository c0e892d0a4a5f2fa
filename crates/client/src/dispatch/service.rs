//! A replica's side of dispatch. It runs on the management threads, and never waits for a worker or a write.

use super::description::{describe_command, get_start_period, list_permissions};
use super::messages::{
    ClockResponse, EncodedView, ReadRequest, ReadResponse, Refusal, Submission, SubmitRequest, check_batch_size,
    get_signed_bytes,
};
use super::{LEAD_DAY_COUNT_MAX, LEAD_TIME_MAX_S, REQUEST_TIMEOUT, to_time};
use crate::ServiceContext;
use crate::artifacts::{Artifact, ArtifactStore, get_program_permission};
use crate::audit::{AuditRecorder, ReceivedCommand, describe_for_log};
use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::FairMutex;
use quorumloop_alarm::format_loops;
use quorumloop_configuration::management::Handlers;
use quorumloop_configuration::operators::{Operator, Permission};
use quorumloop_configuration::{Configuration, RunningController};
use quorumloop_controller::commands::{Action, Command, count_valid_periods, get_frame_size};
use quorumloop_controller::{ArtifactHash, CLOCK_TOLERANCE, LoopProgram, Program, SwitchError};
use quorumloop_engine::{Node, Shard, Timing};
use quorumloop_node::{CheckpointFile, read_system_clock};
use quorumloop_wire::{Certificate, LoopId, Period, Time};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

struct Service {
    context: ServiceContext,
    artifacts: Arc<ArtifactStore>,
    audit: AuditRecorder,
    /// Held for one signature at a time and in turn, so that clients without a key can occupy only one core.
    turn: FairMutex<()>,
}

/// Makes a replica node answer the requests of [`dispatch_commands`](super::dispatch_commands).
pub(crate) fn add_handlers(
    handlers: &mut Handlers,
    context: &ServiceContext,
    artifacts: Arc<ArtifactStore>,
    audit: AuditRecorder,
) {
    let service = Service { context: context.clone(), artifacts, audit, turn: FairMutex::default() };
    handlers.add_handler(move |request| service.submit_commands(&request));
    let read_node = context.read_node.clone();
    handlers.add_handler(move |ReadRequest(loops)| {
        let node = read_node();
        check_batch_size(loops.len())?;
        let read_view = |&loop_id| EncodedView::new(&node.command_mailbox.read_status(loop_id)?);
        let loops = loops.iter().map(read_view).collect();
        let read_time = |shard: &Shard| (shard.id, read_loop_time(&node, shard.loops.start));
        let times: BTreeMap<_, _> =
            node.get_shards().filter(|shard| has_reliable_time(&node, shard)).map(read_time).collect();
        let clock = ClockResponse {
            unconfirmed_shard_count: node.get_shards().count() - times.len(),
            times,
            wall_time: read_system_clock().now,
            loop_count: node.cluster.get_loop_count() as usize,
            site_loop_counts: count_site_loops(&node),
            controller: RunningController::new(&node.cluster),
            generation: node.cluster.generation,
        };
        Ok(ReadResponse { clock, loops })
    });
}

fn count_site_loops(node: &Node) -> BTreeMap<String, usize> {
    let (runs, mut counts) = (node.cluster.get_sites().get_runs(), BTreeMap::new());
    for loop_id in node.get_shards().flat_map(|shard| shard.get_active_devices()).map(|device| device.loops.start) {
        counts.insert(node.cluster.get_loop_name(loop_id).site_id.to_owned(), 0);
    }
    runs.iter().for_each(|run| _ = counts.get_mut(&run.site_id).map(|count| *count += run.loops.len()));
    counts
}

/// The published shift would be wrong from a step of the wall clock until a worker's next visit.
pub(super) fn read_loop_time(node: &Node, loop_id: LoopId) -> Time {
    let clock = read_system_clock();
    node.find_timeline(loop_id).map_or(clock.now, |timeline| clock.monotonic + timeline.get_offset())
}

/// After a boot, the time is only the host's clock until the peers confirm it.
fn has_reliable_time(node: &Node, shard: &Shard) -> bool {
    node.timelines[usize::from(shard.id)].is_confirmed()
        || node.saved_timelines.get(&shard.id).is_some_and(|saved| saved.offset.is_some())
}

fn create_refusal(reason: &anyhow::Error, is_invalid: bool) -> Refusal {
    Refusal { reason: format!("{reason:#}"), is_invalid, latching_flags: None }
}

/// A signed command must not be usable long after its sender has given up.
fn is_premature(command: &Command, period: Period, timing: Timing) -> bool {
    *command.periods.start() > period + timing.get_period(LEAD_TIME_MAX_S * 1_000_000_000 + to_time(REQUEST_TIMEOUT))
}

/// Returns the key that has signed `request`.
fn verify_signature<'a>(configuration: &'a Configuration, request: &SubmitRequest) -> Result<&'a Operator> {
    let SubmitRequest { commands, signature } = request;
    ensure!(signature.len() == 64, "unsigned: expected a signature of 64 bytes");
    let signer =
        commands.first().and_then(|submission| Command::decode(&submission.frame)).map(|command| command.signer);
    (signer.and_then(|signer| configuration.operators.find_operator(signer)))
        .filter(|operator| operator.has_signed(&get_signed_bytes(&configuration.cluster.id, commands), signature))
        .context("the signature does not verify: the operator key is revoked or unknown here, or cluster_id differs")
}

impl Service {
    fn submit_commands(&self, request: &SubmitRequest) -> Result<Vec<Option<Refusal>>> {
        check_batch_size(request.commands.len())?;
        let (turn, configuration) = (self.turn.lock(), (self.context.read_configuration)());
        let operator = match verify_signature(&configuration, request) {
            Ok(operator) => operator,
            Err(error) => return Ok(vec![Some(create_refusal(&error, false)); request.commands.len()]),
        };
        drop(turn);
        let node = &(self.context.read_node)();
        let mut intake = Intake {
            node,
            context: &self.context,
            operator,
            artifacts: &self.artifacts,
            valid_schedules: BTreeSet::new(),
            data_directory: &self.context.data_directory,
            saved_certificates: OnceCell::new(),
            switch_refusals: BTreeMap::new(),
        };
        let (mut accepted_loops, mut received) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let submit_command = |submission: &Submission| {
            let (loop_id, cluster) = (submission.loop_id, &node.cluster);
            let Some(command) = Command::decode(&submission.frame) else {
                return Some(create_refusal(&anyhow!("the frame has an unknown kind or size"), true));
            };
            let result = intake.submit_command(submission, &command);
            match &result {
                Ok(false) => return None,
                Ok(true) => {
                    accepted_loops.entry(describe_command(&cluster.program, &command)).or_default().push(loop_id)
                }
                Err(Refusal { reason, .. }) => tracing::debug!("refused a command for loop {loop_id}: {reason}"),
            }
            // Anyone who has seen a request can send it again. It is logged only while it could take effect.
            let period = cluster.settings.timing.get_period(read_loop_time(node, loop_id));
            if period <= *command.periods.end() && !is_premature(&command, period, cluster.settings.timing) {
                let refusal = result.as_ref().err().map(|refusal| refusal.reason.clone());
                received.push(ReceivedCommand {
                    loop_id,
                    action: describe_for_log(cluster, &self.artifacts, &command),
                    command,
                    refusal,
                });
            }
            result.err()
        };
        let refusals = request.commands.iter().map(submit_command).collect();
        self.audit.record_commands(&operator.name, received);
        for (description, mut loops) in accepted_loops {
            loops.sort_unstable();
            let name = node.cluster.get_loop_name(loops[0]);
            let names =
                if loops.len() == 1 { name.to_string() } else { format!("{name} and {} more", loops.len() - 1) };
            tracing::info!(
                key = operator.name,
                "accepted a command for {} ({names}): {description}",
                format_loops(&loops)
            );
        }
        Ok(refusals)
    }
}

/// Checks and submits the commands of one request, which `operator` has signed.
struct Intake<'a> {
    node: &'a Node,
    context: &'a ServiceContext,
    operator: &'a Operator,
    artifacts: &'a ArtifactStore,
    /// Each with a loop's program and its present schedule.
    valid_schedules: BTreeSet<(ArtifactHash, ArtifactHash, Option<ArtifactHash>)>,
    data_directory: &'a Path,
    /// From the checkpoint file, which is read for the first switch.
    saved_certificates: OnceCell<BTreeMap<LoopId, Vec<u8>>>,
    /// The conversions that have failed, by the new program and the fingerprint of a loop's controller. A crash or a timeout
    /// takes too long to repeat for each loop.
    switch_refusals: BTreeMap<(ArtifactHash, u64), Refusal>,
}

impl<'a> Intake<'a> {
    /// Returns false if the replica already had the command.
    fn submit_command(&mut self, submission: &Submission, command: &Command) -> Result<bool, Refusal> {
        let (cluster, loop_id) = (&self.node.cluster, submission.loop_id);
        self.check_loop(submission).map_err(|error| create_refusal(&error, false))?;
        self.validate_command(submission, command).map_err(|error| create_refusal(&error, true))?;
        let status = self.node.command_mailbox.read_status(loop_id);
        let has_reached_base = status.is_some_and(|status| status.certified.has_reached_base(command));
        let program = &*self.select_program(loop_id, command).map_err(|error| create_refusal(&error, false))?;
        program
            .validate_submission(loop_id, command)
            .map_err(|error| self.create_value_refusal(loop_id, command, error.into()))?;
        let mut latching_flags = [false; 2];
        for (is_latching, target) in latching_flags.iter_mut().zip(command.list_targets()) {
            *is_latching = program.is_latching_command(&target.values);
        }
        // The sender's state may have another controller, and the step trusts the flags unless a switch has followed that state.
        let may_latch = latching_flags.contains(&true) || command.list_targets().any(|target| target.is_latching);
        if may_latch && !has_reached_base {
            let reason = anyhow!("this replica lacks the sender's state, so it cannot tell whether the values latch");
            return Err(create_refusal(&reason, false));
        }
        if command.list_targets().zip(latching_flags).any(|(target, is_latching)| target.is_latching != is_latching) {
            let reason = "the frame and the controller differ in which values latch".into();
            return Err(Refusal { reason, is_invalid: true, latching_flags: Some(latching_flags) });
        }
        let site_id = Some(cluster.get_loop_name(loop_id).site_id);
        let permissions = match command.action {
            Action::Switch(hash) => Ok(vec![self.validate_switch(program, loop_id, hash)?]),
            Action::KeepProgram if self.operator.check_permission(Permission::Deploy, site_id).is_ok() => Ok(vec![]),
            Action::KeepProgram => Ok(vec![Permission::Set]),
            _ => list_permissions(command).context("only replicas create this kind"),
        };
        (permissions.map_err(|error| create_refusal(&error, true))?.into_iter())
            .try_for_each(|permission| self.operator.check_permission(permission, site_id))
            .map_err(|error| create_refusal(&error, false))?;
        if self.operator.check_permission(Permission::SetTime, site_id).is_err() {
            self.check_sender_time(loop_id, command).map_err(|error| create_refusal(&error, false))?;
        }
        if let Action::LoadSchedule { hash, .. } = command.action {
            self.validate_schedule(program, loop_id, (command, hash))?;
        }
        let timing = cluster.settings.timing;
        let period = timing.get_period(read_loop_time(self.node, loop_id));
        let offer_command = || {
            let (start_period, lead_time_max) = (get_start_period(command), LEAD_DAY_COUNT_MAX * 86_400_000_000_000);
            ensure!(
                !is_premature(command, period, timing)
                    && start_period.saturating_sub(period)
                        <= timing.get_period(lead_time_max + to_time(REQUEST_TIMEOUT)),
                "the activation is period {start_period}, which is too far ahead of period {period}"
            );
            Ok(self.node.command_mailbox.submit_command(loop_id, command, period)?)
        };
        offer_command().map_err(|error| create_refusal(&error, false))
    }

    /// A difference in one loop does not keep a command from the others.
    fn check_loop(&self, &Submission { loop_id, binding, .. }: &Submission) -> Result<()> {
        let cluster = &self.node.cluster;
        ensure!(cluster.has_loop(loop_id), "loop {loop_id} is not in the configuration");
        ensure!(
            binding == cluster.get_loop_binding(loop_id),
            "the signature does not verify for {}: the loop's name, the controller or period_us differs in your configuration",
            cluster.get_loop_name(loop_id)
        );
        Ok(())
    }

    /// A loop without a time takes it from a timed command. A key that may not set the time can so give it only this host's.
    fn check_sender_time(&self, loop_id: LoopId, command: &Command) -> Result<()> {
        let utc = match &command.action {
            Action::Set(_) if command.is_immediate_trip() => None,
            Action::Set(it) => it.utc.filter(|_| it.delay_period_count > 0 || it.duration_period_count.is_some()),
            &Action::LoadSchedule { utc, .. } => utc,
            _ => None,
        };
        let Some(utc) = utc else { return Ok(()) };
        let certified = self.node.command_mailbox.read_status(loop_id).unwrap_or_default().certified;
        let has_same_epoch = certified.decode_commands().map(|it| it.epoch) == command.base.map(|base| base.epoch);
        let has_time = has_same_epoch && certified.time.find_offset().is_some();
        let tick = command.periods.start().saturating_mul(self.node.cluster.settings.timing.period_ns);
        let own_utc = tick.saturating_add(read_system_clock().now - read_loop_time(self.node, loop_id));
        // The client allows for one tolerance, and the link can add to that.
        ensure!(
            has_time || utc.abs_diff(own_utc) <= 2 * CLOCK_TOLERANCE as u64,
            "the loop's time is unknown, and the command's differs from this replica's clock; run `quorumloop set-time`"
        );
        Ok(())
    }

    /// Makes the checks whose result depends only on what is signed.
    fn validate_command(&self, Submission { frame, .. }: &Submission, command: &Command) -> Result<()> {
        let (cluster, signer) = (&self.node.cluster, self.operator.get_signer_id());
        let size = get_frame_size(cluster.program.get_description().command_fields.len());
        ensure!(frame.len() == size, "the frame has {} bytes, expected {size}", frame.len());
        ensure!(command.is_operator_request, "the client is of an earlier release than the replicas; upgrade it");
        ensure!(command.base.is_some() && command.id != 0, "the command has no base or no id");
        ensure!(command.signer == signer, "the command names the key {:08x}, expected {signer:08x}", command.signer);
        let period_count_max = count_valid_periods(command.is_immediate_trip(), cluster.settings.timing.period_ns);
        let period_span = command.periods.end() - command.periods.start();
        ensure!(period_span < period_count_max, "the command is valid for over {period_count_max} periods");
        Ok(())
    }

    /// Returns the program whose ranges and declarations hold for `command`. A missing artifact keeps out no command without values.
    fn select_program(&self, loop_id: LoopId, command: &Command) -> Result<LoopProgram<'a>> {
        let has_values = matches!(command.action, Action::Set(_) | Action::LoadSchedule { .. } | Action::Switch(_));
        (self.node.find_loop_program(loop_id))
            .or((!has_values).then_some(LoopProgram::Configured(&self.node.cluster.program)))
            .context("this replica lacks the artifact with the loop's controller and parameters")
    }

    /// The ranges follow the loop's parameters. So every replica refuses the values only if this one has the sender's state.
    fn create_value_refusal(&self, loop_id: LoopId, command: &Command, error: anyhow::Error) -> Refusal {
        let commands = self.node.command_mailbox.read_status(loop_id).and_then(|it| it.certified.decode_commands());
        create_refusal(&error, commands.map(|it| it.get_base().version) == command.base.map(|base| base.version))
    }

    /// Returns the state of `loop_id` in the checkpoint file, if that names `program`.
    fn find_saved_state(&self, program: &Program, loop_id: LoopId) -> Option<&[u8]> {
        let cluster = &self.node.cluster;
        let read_certificates = || {
            let bytes = std::fs::read(CheckpointFile::get_path(self.data_directory)).unwrap_or_default();
            CheckpointFile::decode(&bytes, &cluster.id).map(|file| file.certificates).unwrap_or_default()
        };
        let certificate = self.saved_certificates.get_or_init(read_certificates).get(&loop_id)?;
        Certificate::parse_state(certificate).ok().filter(|state| {
            state.len() == program.get_state_size()
                && cluster.has_current_binding(loop_id, state)
                && program.get_command_state(state).program.hash == program.get_profile(loop_id).program_hash
        })
    }

    /// Returns the permission that the switch from `former` to the program `hash` needs.
    fn validate_switch(
        &mut self,
        former: &Program,
        loop_id: LoopId,
        hash: ArtifactHash,
    ) -> Result<Permission, Refusal> {
        let key = (hash, former.get_fingerprint());
        self.switch_refusals.get(&key).cloned().map_or(Ok(()), Err)?;
        let validate_program = || {
            let Artifact::Program(program) = self.artifacts.load_artifact(hash)? else {
                bail!("the artifact {hash:.12} is no program")
            };
            // The further checks run the controller's code.
            let permission = get_program_permission(&program.get_artifact(loop_id));
            self.operator.check_permission(permission, Some(self.node.cluster.get_loop_name(loop_id).site_id))?;
            program.check_parameters()?;
            self.context.check_controller_switch(loop_id, former, &program)?;
            if program.find_controller_hash() != former.find_controller_hash() {
                self.node.cluster.program.check_value_names(&program)?;
            }
            let state = self.find_saved_state(former, loop_id);
            ensure!(
                state.map_or(Ok(true), |state| program.keeps_latching_values(former, loop_id, state))?,
                "the latching values of an operator's trip, in force or pending, would no longer be a trip. First run \
                 `quorumloop trip`, which removes them, or replace their command"
            );
            program.check_conversion(former, loop_id, state)?;
            Ok(permission)
        };
        validate_program().map_err(|error| {
            let refusal = create_refusal(&error, false);
            if matches!(error.downcast_ref(), Some(SwitchError::Conversion(_))) {
                self.switch_refusals.insert(key, refusal.clone());
            }
            refusal
        })
    }

    /// A decided frame comes from a correct replica, so one that has passed this check has every loaded schedule.
    fn validate_schedule(
        &mut self,
        program: &Program,
        loop_id: LoopId,
        (command, hash): (&Command, ArtifactHash),
    ) -> Result<(), Refusal> {
        let status = self.node.command_mailbox.read_status(loop_id);
        let present_hash = status.and_then(|it| Some(it.certified.decode_commands()?.schedule?.hash));
        let key = (hash, program.get_profile(loop_id).program_hash, present_hash);
        if self.valid_schedules.contains(&key) {
            return Ok(());
        }
        let Artifact::Schedule(schedule) =
            self.artifacts.load_artifact(hash).map_err(|error| create_refusal(&error, false))?
        else {
            return Err(create_refusal(&anyhow!("the artifact {hash:.12} is no schedule"), true));
        };
        // The rows that it continues were valid when they were loaded, and the step clamps them to the present ranges.
        let new_rows = match present_hash.map(|hash| self.artifacts.load_artifact(hash)) {
            Some(Ok(Artifact::Schedule(present))) => &schedule.omit_continued_rows(&present),
            _ => &*schedule,
        };
        let result = program.validate_schedule(loop_id, new_rows);
        result.map_err(|error| self.create_value_refusal(loop_id, command, error.into()))?;
        self.valid_schedules.insert(key);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_engine::{Clock, Cluster, ExecutionMode, SensorDevice, create_sensor_workers, place_loops};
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
