//! Converts a loop's state from the arrangement of any release.

use quorumloop_controller::{ControllerIdentity, ControllerRevision, Conversion, ConversionError, Program};
use quorumloop_engine::CHECKPOINT_VERSION;
use quorumloop_wire::Certificate;

/// True if an earlier release has stored `identity` for the controller of `program`. Its fingerprint cannot be computed any
/// more, because it covered the results of a trial run.
fn is_former_identity(program: &Program, identity: &ControllerIdentity) -> bool {
    let present = program.get_identity();
    let has_same_declaration = |revision: ControllerRevision| {
        present.revision.is_some_and(|other| ControllerRevision { fingerprint: other.fingerprint, ..revision } == other)
            && program.may_have_former_fingerprint(revision.fingerprint)
    };
    identity.name == present.name && identity.revision.is_some_and(has_same_declaration)
}

/// The [`StateConverter`](quorumloop_engine::StateConverter) of every replica.
pub fn convert_state(
    program: &Program,
    conversion: &Conversion,
    version: u32,
    certificate: &Certificate,
    state: &mut [u8],
) -> Result<(), ConversionError> {
    if version == CHECKPOINT_VERSION {
        return program.convert_state(conversion, certificate.state, state);
    }
    let present = &program.get_identity();
    let stored_controller =
        if is_former_identity(program, conversion.stored_controller) { present } else { conversion.stored_controller };
    let conversion = &Conversion { stored_controller, ..*conversion };
    program.convert_state(conversion, certificate.state, state)?;
    program.end_replaced_latches(state, conversion.convert_period(certificate.checkpoint.period), conversion.period_ns);
    Ok(())
}
