//! Starts what a replica node serves to operators: commands, artifacts and the audit log.

use crate::ServiceContext;
use crate::audit::AuditRecorder;
use anyhow::Result;
use quorumloop_configuration::management::Handlers;

/// Call it before the node's workers start. The threads that it starts run until the process exits.
pub fn start_replica_services(handlers: &mut Handlers, context: &ServiceContext) -> Result<()> {
    (context.read_node)().command_mailbox.set_signers((context.read_configuration)().operators.list_signer_ids());
    let artifacts = crate::artifacts::start_service(handlers, context)?;
    let audit = AuditRecorder::start_service(handlers, context)?;
    crate::dispatch::add_handlers(handlers, context, artifacts, audit);
    Ok(())
}
