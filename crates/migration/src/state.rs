//! Converts a loop's state from the arrangement of any release.

use crate::commands::{RECORD_COUNT, convert_commands, get_record_size};
use quorumloop_controller::commands::StepTime;
use quorumloop_controller::{
    ControllerIdentity, ControllerRevision, Conversion, ConversionError, LoopTime, Program, StoredParts,
};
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
    if version == 4 {
        let revision = conversion.stored_controller.revision.as_ref().unwrap_or(program.get_revision());
        let stored = revision.extend_version_4_state(certificate.state).ok_or(ConversionError::Truncated)?;
        return program.convert_state(conversion, &stored, state);
    }
    let present = &program.get_identity();
    let stored_controller =
        if is_former_identity(program, conversion.stored_controller) { present } else { conversion.stored_controller };
    let conversion = &Conversion { stored_controller, ..*conversion };
    program.convert_parts(
        conversion,
        split_state(program, conversion, certificate).ok_or(ConversionError::Truncated)?,
        state,
    )
}

/// A state of release 0.1.0 is the channels, the controller's state and one command. The later ones have 4 bytes about
/// failed steps before 4 commands, and end with a binding of 8 bytes.
fn split_state<'a>(
    program: &Program,
    conversion: &Conversion,
    certificate: &Certificate<'a>,
) -> Option<StoredParts<'a>> {
    const CHANNEL_SIZE: usize = 6;
    let (present, stored) = (program.get_revision(), conversion.stored_controller.revision.as_ref());
    let (shape, period, period_ns) =
        (stored.unwrap_or(present), certificate.checkpoint.period, conversion.stored_period_ns);
    let (failed_steps_size, record_count, binding_size) =
        if stored.is_some() { (4, RECORD_COUNT, 8) } else { (0, 1, 0) };
    let field_count = usize::from(shape.command_field_count);
    let command_size = record_count * get_record_size(field_count);
    let (channels, rest) = certificate.state.split_at_checked(usize::from(shape.channel_count) * CHANNEL_SIZE)?;
    let (controller, rest) = rest.split_at(rest.len().checked_sub(failed_steps_size + command_size + binding_size)?);
    // Without the stored controller's fields, nothing says which values were a trip. The conversion then needs a decision.
    let is_latching =
        |values: &[f32]| shape.command_field_hash == present.command_field_hash && program.is_latching_command(values);
    let time = LoopTime::from_stored_timeline(period.saturating_mul(period_ns));
    let mut commands =
        convert_commands(&rest[failed_steps_size..][..command_size], field_count, period, period_ns, is_latching)?;
    commands.advance_to(&time, StepTime { period, period_ns });
    Some(StoredParts { channels, controller, controller_area: controller, time, commands })
}
