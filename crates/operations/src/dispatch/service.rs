//! A replica's side of dispatch. It runs on the management threads, and never waits for a worker or the disk.

use super::LEAD_TIME_MAX_S;
use super::messages::{ClockRequest, Progress, ProgressRequest, Refusal, SignedCommand, SubmitRequest};
use crate::keys::OperatorKey;
use crate::management::Handlers;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_controller::{Command, OrderError};
use quorumloop_engine::{Node, Shard};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, Period, Time, VerifyingKey};
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct LateCommand(String);

struct Service {
    node: Node,
    /// The lock lets one request at a time verify signatures, so that clients can occupy only one core.
    operator_key: Mutex<OperatorKey>,
}

/// Makes a replica node answer the requests of [`dispatch_commands`](super::dispatch_commands).
pub fn add_handlers(handlers: &mut Handlers, node: &Node, operator_key: OperatorKey) {
    let service = Arc::new(Service { node: node.clone(), operator_key: operator_key.into() });
    let (clock_service, progress_service) = (service.clone(), service.clone());
    handlers.add_handler(move |ClockRequest| {
        let read_time = |shard: &Shard| (shard.id, read_loop_time(&clock_service.node, shard.loops.start));
        Ok(clock_service.node.get_shards().map(read_time).collect())
    });
    handlers.add_handler(move |ProgressRequest(commands)| {
        Ok(commands.iter().map(|signed| progress_service.find_progress(signed).unwrap_or_default()).collect())
    });
    handlers.add_handler(move |SubmitRequest(commands)| service.submit_commands(&commands));
}

/// The published shift would be wrong from a step of the wall clock until a worker's next visit.
fn read_loop_time(node: &Node, loop_id: LoopId) -> Time {
    let clock = read_system_clock();
    node.find_timeline(loop_id).map_or(clock.now, |timeline| clock.monotonic + timeline.get_offset())
}

/// Returns the current period of one of the node's loops.
pub(super) fn read_loop_period(node: &Node, loop_id: LoopId) -> Period {
    node.cluster.settings.timing.get_period(read_loop_time(node, loop_id))
}

impl Service {
    fn find_progress(&self, signed: &SignedCommand) -> Option<Progress> {
        let (command, status) =
            (Command::decode(&signed.frame)?, self.node.command_mailbox.read_status(signed.loop_id)?);
        let period_ns = self.node.cluster.settings.timing.period_ns;
        let is_replaced = status.certified.find_newest()?.command.activation_period > command.activation_period;
        (status.saved.find_effect_period(&command, period_ns).map(Progress::Saved))
            .or(status.certified.find_effect_period(&command, period_ns).map(Progress::InEffect))
            .or(is_replaced.then_some(Progress::Replaced))
    }

    fn submit_commands(&self, commands: &[SignedCommand]) -> Result<Vec<Option<Refusal>>> {
        let operator_key = self.operator_key.lock();
        let key = VerifyingKey::new(0, &operator_key.lock())?;
        let verified: Vec<_> = commands.iter().map(|signed| self.verify_command(signed, &key)).collect();
        drop(operator_key);
        let find_refusal = |(signed, command): (&SignedCommand, Result<Command>)| {
            let error = command.and_then(|command| self.submit_command(signed.loop_id, &command)).err()?;
            tracing::debug!("refused a command for loop {}: {error:#}", signed.loop_id);
            let progress = self.find_progress(signed).unwrap_or_default();
            Some(Refusal { reason: format!("{error:#}"), is_late: error.is::<LateCommand>(), progress })
        };
        Ok(commands.iter().zip(verified).map(find_refusal).collect())
    }

    fn verify_command(&self, signed: &SignedCommand, key: &VerifyingKey) -> Result<Command> {
        let cluster = &self.node.cluster;
        let signature = signed.signature[..].try_into().ok().context("unsigned: expected a signature of 64 bytes")?;
        ensure!(
            key.verify_signature(&signed.get_signed_bytes(cluster)?, signature),
            "the signature does not verify: the operator key, cluster_id, controller, period_us or numbering of loops differs"
        );
        let command = Command::decode(&signed.frame).context("the frame does not have the size of a command")?;
        command.validate(&cluster.program.get_description().command_fields)?;
        Ok(command)
    }

    fn submit_command(&self, loop_id: LoopId, command: &Command) -> Result<()> {
        let (mailbox, period) = (&self.node.command_mailbox, read_loop_period(&self.node, loop_id));
        // Someone else may have forwarded the operator's command first. That must not turn it into a refusal.
        if mailbox.read_status(loop_id).is_some_and(|status| status.pending.contains(command)) {
            return Ok(());
        }
        let certified = mailbox.read_status(loop_id).unwrap_or_default().certified;
        // An overtaken command is also late, and can be repeated.
        match certified.check_order(command, period, &self.node.cluster.get_command_rules()) {
            Ok(()) | Err(OrderError::Overtaken) => {}
            Err(error) => return Err(error.into()),
        }
        self.check_periods(command, period)?;
        mailbox.submit_command(loop_id, command, period)?;
        let loop_name = self.node.cluster.get_loop_name(loop_id);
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

    fn check_periods(&self, command: &Command, period: Period) -> Result<()> {
        let Command { activation_period, expiry_period, .. } = *command;
        ensure!(
            expiry_period > activation_period,
            "the expiry is period {expiry_period}, expected after the activation in period {activation_period}"
        );
        let create_error =
            |cause, due_period| LateCommand(format!("{cause} is period {due_period}, and it is period {period}"));
        ensure!(expiry_period > period, create_error("expired: the expiry", expiry_period));
        ensure!(activation_period > period, create_error("late: the activation", activation_period));
        ensure!(
            activation_period - period <= self.node.cluster.settings.timing.get_period(LEAD_TIME_MAX_S * 1_000_000_000),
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
