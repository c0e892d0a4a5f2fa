//! Starts what a replica node serves to operators: commands, artifacts and the audit log.

use crate::ServiceContext;
use crate::artifacts::ArtifactStore;
use crate::audit::{AuditRecorder, Repair};
use anyhow::Result;
use quorumloop_configuration::management::Handlers;
use quorumloop_wire::NodeId;
use std::sync::Arc;

/// What an incoming member needs of the services.
pub struct ReplicaServices {
    artifacts: Arc<ArtifactStore>,
    audit_repair: Arc<Repair>,
}

impl ReplicaServices {
    /// Fails unless the disk soon has every artifact that the states name now.
    pub fn wait_for_artifacts(&self) -> Result<()> {
        self.artifacts.completeness.wait_for_complete_pass()
    }

    /// Copies the entries of the last 90 days that 2 of `peer_ids` have. `note_progress` gets their number so far.
    /// It fails unless `answer_count_min` of them answer.
    pub fn copy_audit_log(
        &self,
        peer_ids: &[NodeId],
        answer_count_min: usize,
        note_progress: impl Fn(usize),
    ) -> Result<()> {
        self.audit_repair.copy_log(peer_ids, answer_count_min, note_progress)
    }
}

/// Call it before the node's workers start. The threads that it starts run until the process exits.
pub fn start_replica_services(handlers: &mut Handlers, context: &ServiceContext) -> Result<ReplicaServices> {
    (context.read_node)().command_mailbox.set_signers((context.read_configuration)().operators.list_signer_ids());
    let artifacts = crate::artifacts::start_service(handlers, context)?;
    let audit = AuditRecorder::start_service(handlers, context, artifacts.clone())?;
    let services = ReplicaServices { artifacts: artifacts.clone(), audit_repair: audit.repair.clone() };
    crate::dispatch::add_handlers(handlers, context, artifacts, audit);
    Ok(services)
}
