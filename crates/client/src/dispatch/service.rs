//! A replica's side of dispatch. It runs on the management threads, and never waits for a worker or the disk.

use super::messages::{
    ClockResponse, EncodedView, ReadRequest, ReadResponse, Refusal, Submission, SubmitRequest, check_batch_size,
    get_signed_bytes, get_signer_id,
};
use super::{LEAD_TIME_MAX_S, REQUEST_TIMEOUT, to_time};
use anyhow::{Context, Result, ensure};
use parking_lot::FairMutex;
use quorumloop_alarm::format_loops;
use quorumloop_configuration::RunningController;
use quorumloop_configuration::keys::OperatorKey;
use quorumloop_configuration::management::Handlers;
use quorumloop_controller::commands::{Action, Command, SignerId, Target, count_valid_periods, get_frame_size};
use quorumloop_engine::{Node, Shard};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, Period, PublicKey, Time, VerifyingKey};
use std::collections::BTreeMap;

struct Service {
    node: Node,
    operator_key: OperatorKey,
    /// Held for one request at a time and in turn, so that clients can occupy only one core.
    turn: FairMutex<()>,
}

/// Makes a replica node answer the requests of [`dispatch_commands`](super::dispatch_commands).
pub fn add_handlers(handlers: &mut Handlers, node: &Node, operator_key: OperatorKey) {
    node.command_mailbox.set_signers(vec![get_signer_id(&operator_key.lock())]);
    let service = Service { node: node.clone(), operator_key, turn: FairMutex::default() };
    handlers.add_handler(move |request| service.submit_commands(&request));
    let (site_loop_counts, node) = (count_site_loops(node), node.clone());
    handlers.add_handler(move |ReadRequest(loops)| {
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
            site_loop_counts: site_loop_counts.clone(),
            controller: RunningController::new(&node.cluster),
        };
        Ok(ReadResponse { clock, loops })
    });
}

fn count_site_loops(node: &Node) -> BTreeMap<String, usize> {
    let (runs, mut counts) = (node.cluster.get_sites().get_runs(), BTreeMap::new());
    for loop_id in node.get_shards().flat_map(|shard| &shard.devices).map(|device| device.loops.start) {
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

impl Service {
    fn submit_commands(&self, request: &SubmitRequest) -> Result<Vec<Option<Refusal>>> {
        check_batch_size(request.commands.len())?;
        let (_turn, operator_key) = (self.turn.lock(), *self.operator_key.lock());
        if let Err(error) = self.verify_signature(request, &operator_key) {
            return Ok(vec![Some(create_refusal(&error, false)); request.commands.len()]);
        }
        let (signer, mut accepted_loops) = (get_signer_id(&operator_key), BTreeMap::<_, Vec<_>>::new());
        let submit_command = |submission: &Submission| {
            let (loop_id, result) = (submission.loop_id, self.submit_command(submission, signer));
            match &result {
                Ok(None) => {}
                Ok(Some(command)) => accepted_loops.entry(self.describe_command(command)).or_default().push(loop_id),
                Err(Refusal { reason, .. }) => tracing::debug!("refused a command for loop {loop_id}: {reason}"),
            }
            result.err()
        };
        let refusals = request.commands.iter().map(submit_command).collect();
        for (description, mut loops) in accepted_loops {
            loops.sort_unstable();
            let name = self.node.cluster.get_loop_name(loops[0]);
            let names =
                if loops.len() == 1 { name.to_string() } else { format!("{name} and {} more", loops.len() - 1) };
            tracing::info!("accepted a command for {} ({names}): {description}", format_loops(&loops));
        }
        Ok(refusals)
    }

    fn verify_signature(&self, SubmitRequest { commands, signature }: &SubmitRequest, key: &PublicKey) -> Result<()> {
        let signature = signature[..].try_into().ok().context("unsigned: expected a signature of 64 bytes")?;
        ensure!(
            VerifyingKey::new(0, key)?.verify_signature(&get_signed_bytes(&self.node.cluster, commands), signature),
            "the signature does not verify: the operator key, cluster_id, controller, period_us or numbering of loops differs"
        );
        Ok(())
    }

    /// Returns the command, unless the replica already had it.
    fn submit_command(&self, submission: &Submission, signer: SignerId) -> Result<Option<Command>, Refusal> {
        let command = self.validate_command(submission, signer).map_err(|error| create_refusal(&error, true))?;
        let (cluster, loop_id) = (&self.node.cluster, submission.loop_id);
        let mut latching_flags = [false; 2];
        for (is_latching, target) in latching_flags.iter_mut().zip(command.list_targets()) {
            *is_latching = cluster.program.is_latching_command(&target.values);
        }
        if command.list_targets().zip(latching_flags).any(|(target, is_latching)| target.is_latching != is_latching) {
            let reason = "the frame and the controller differ in which values latch".into();
            return Err(Refusal { reason, is_invalid: true, latching_flags: Some(latching_flags) });
        }
        let period = cluster.settings.timing.get_period(read_loop_time(&self.node, loop_id));
        let is_new = (self.check_lead_time(get_start_period(&command), period))
            .and_then(|()| Ok(self.node.command_mailbox.submit_command(loop_id, &command, period)?))
            .map_err(|error| create_refusal(&error, false))?;
        Ok(is_new.then_some(command))
    }

    /// Makes the checks whose result depends only on what is signed.
    fn validate_command(&self, Submission { loop_id, frame }: &Submission, signer: SignerId) -> Result<Command> {
        let cluster = &self.node.cluster;
        ensure!(cluster.find_shard(*loop_id).is_some(), "loop {loop_id} is not in the configuration");
        let size = get_frame_size(cluster.program.get_description().command_fields.len());
        ensure!(frame.len() == size, "the frame has {} bytes, expected {size}", frame.len());
        let command = Command::decode(frame).context("the frame has an unknown kind")?;
        ensure!(!matches!(command.action, Action::Revoke(_) | Action::TimeOffer(_) | Action::ScheduleRows(_) | Action::LoadSchedule { .. }), "only replicas create this kind");
        ensure!(command.base.is_some() && command.id != 0, "the command has no base or no id");
        ensure!(command.signer == signer, "the command names the key {:08x}, expected {signer:08x}", command.signer);
        let period_count_max = count_valid_periods(command.is_immediate_trip(), cluster.settings.timing.period_ns);
        let period_span = command.periods.end() - command.periods.start();
        ensure!(period_span < period_count_max, "the command is valid for over {period_count_max} periods");
        cluster.program.validate_submission(*loop_id, &command)?;
        Ok(command)
    }

    fn check_lead_time(&self, start_period: Period, period: Period) -> Result<()> {
        let lead_time_max = LEAD_TIME_MAX_S * 1_000_000_000 + to_time(REQUEST_TIMEOUT);
        ensure!(
            start_period.saturating_sub(period) <= self.node.cluster.settings.timing.get_period(lead_time_max),
            "the activation is period {start_period}, expected at most {LEAD_TIME_MAX_S} s ahead of period {period}"
        );
        Ok(())
    }

    fn describe_command(&self, command: &Command) -> String {
        let start_period = get_start_period(command);
        let setting = match &command.action {
            Action::Set(setting) => setting,
            action => return format!("{action}, from period {start_period}"),
        };
        let fields = &self.node.cluster.program.get_description().command_fields;
        let format_values = |Target { values, .. }: &Target| {
            Vec::from_iter(fields.iter().zip(values).map(|(field, value)| format!("{}={value}", field.name))).join(" ")
        };
        let expiry = setting.duration_period_count.map(|period_count| {
            let successor = setting.fallback.as_ref().map_or("the previous command".into(), format_values);
            format!(" until {}, then {successor}", start_period.saturating_add_unsigned(period_count))
        });
        let (values, sequence) = (format_values(&setting.target), setting.sequence);
        format!("{values}, sequence {sequence}, from period {start_period}{}", expiry.unwrap_or_default())
    }
}

fn get_start_period(command: &Command) -> Period {
    let delay_period_count = if let Action::Set(setting) = &command.action { setting.delay_period_count } else { 0 };
    command.periods.start().saturating_add(delay_period_count.into())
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
