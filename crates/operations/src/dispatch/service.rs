//! A replica's side of dispatch. It runs on the management threads.

use super::{LEAD_TIME_MAX_S, LastCommand, LastCommandRequest, SignedCommand, read_latest_activation, read_period};
use crate::Configuration;
use crate::keys::OperatorKey;
use crate::management::Handlers;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::Command;
use quorumloop_engine::{CommandMailbox, CommandStatus};
use quorumloop_wire::{LoopId, VerifyingKey};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_micros(500);
const WORKER_TIMEOUT: Duration = Duration::from_millis(1500);

struct Service {
    configuration: Arc<Configuration>,
    operator_key: OperatorKey,
    /// It holds one request per loop, so the lock serializes requests.
    mailbox: Mutex<Arc<CommandMailbox>>,
}

/// Makes a replica node answer the requests of [`dispatch_command`](super::dispatch_command).
pub fn add_handlers(
    handlers: &mut Handlers,
    configuration: Arc<Configuration>,
    operator_key: OperatorKey,
    mailbox: Arc<CommandMailbox>,
) {
    let service = Arc::new(Service { configuration, operator_key, mailbox: mailbox.into() });
    let status_service = service.clone();
    handlers.add_handler(move |LastCommandRequest { loop_id }| {
        let accepted = read_status(&status_service.lock_mailbox(), loop_id)?.accepted;
        Ok(accepted.map(|accepted| LastCommand {
            frame: accepted.command.encode().to_vec(),
            effect_period: accepted.effect_period,
        }))
    });
    handlers.add_handler(move |signed: SignedCommand| {
        let refusal = service.submit_command(&signed).err().map(|error| format!("{error:#}"));
        match &refusal {
            Some(reason) => tracing::debug!("refused a command for loop {}: {reason}", signed.loop_id),
            None => tracing::info!("accepted a command for loop {}: {}", signed.loop_id, hex::encode(&signed.frame)),
        }
        Ok(refusal)
    });
}

fn read_status(mailbox: &CommandMailbox, loop_id: LoopId) -> Result<CommandStatus> {
    ensure!(mailbox.post_request(loop_id, None), "this node has no replica of loop {loop_id}");
    let deadline = Instant::now() + WORKER_TIMEOUT;
    loop {
        std::thread::sleep(POLL_INTERVAL);
        if let Some(status) = mailbox.take_status(loop_id) {
            return Ok(status);
        }
        ensure!(Instant::now() < deadline, "no worker served loop {loop_id} within {WORKER_TIMEOUT:?}");
    }
}

impl Service {
    fn lock_mailbox(&self) -> MutexGuard<'_, Arc<CommandMailbox>> {
        self.mailbox.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn submit_command(&self, signed: &SignedCommand) -> Result<()> {
        let command = self.verify_command(signed)?;
        let mailbox = self.lock_mailbox();
        let CommandStatus { accepted, pending } = read_status(&mailbox, signed.loop_id)?;
        // Someone else may have forwarded the operator's command first. That must not turn it into a refusal.
        if pending.as_ref() == Some(&command) {
            return Ok(());
        }
        let last_sequence = pending.or(accepted.map(|accepted| accepted.command)).map_or(0, |last| last.sequence);
        let sequence = command.sequence;
        ensure!(
            sequence > last_sequence,
            "replayed or superseded: sequence is {sequence}, expected above {last_sequence}"
        );
        self.check_periods(&command)?;
        mailbox.post_request(signed.loop_id, Some(command));
        Ok(())
    }

    fn verify_command(&self, signed: &SignedCommand) -> Result<Command> {
        let (cluster, operator_public_key) = (&self.configuration.cluster, &self.operator_key.get_key());
        let signature = signed.signature[..].try_into().ok().context("unsigned: expected a signature of 64 bytes")?;
        ensure!(
            VerifyingKey::new(0, operator_public_key)?
                .verify_signature(&signed.get_signed_bytes(&cluster.id), signature),
            "the signature does not verify with operator_public_key for this cluster and loop"
        );
        let command = Command::decode(&signed.frame).context("the frame does not have the size of a command")?;
        command.validate(&cluster.program.get_description().command_fields)?;
        Ok(command)
    }

    fn check_periods(&self, command: &Command) -> Result<()> {
        let Command { activation_period, expiry_period, .. } = *command;
        let period = read_period(&self.configuration);
        ensure!(expiry_period > period, "expired: the expiry is period {expiry_period}, and it is period {period}");
        ensure!(
            expiry_period > activation_period,
            "the expiry is period {expiry_period}, expected after the activation in period {activation_period}"
        );
        ensure!(
            activation_period > period,
            "late: the activation is period {activation_period}, and it is period {period}; compare the clocks"
        );
        ensure!(
            activation_period <= read_latest_activation(&self.configuration),
            "the activation is period {activation_period}, expected at most {LEAD_TIME_MAX_S} s ahead of period {period}"
        );
        Ok(())
    }
}
