//! Selects the controller with which a recording is read, and says how much of it can be re-executed.

use anyhow::{Context, Result};
use quorumloop_controller::{
    Controller, ControllerIdentity, ControllerRevision, Conversion, Description, Input, Program, Registration, Registry,
};
use quorumloop_engine::Cluster;
use quorumloop_files::recording;
use quorumloop_wire::LoopId;

const MISSING_CONTROLLER_TEXT: &str =
    "cannot read the recording; if its controller is a library, pass --controller-library";

/// How the controller that reads a recording relates to the one that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControllerMatch {
    Same,
    /// The fingerprints differ, so no step is re-executed.
    Changed,
    /// An earlier release made the recording. Its states and command frames have other layouts, so both are opaque, and no
    /// step is re-executed.
    FormerRelease,
    /// The recording is of this earlier version of the controller, whose description is otherwise equal. Steps are
    /// re-executed if the controller takes its states, but only their setpoints are compared, and a difference proves nothing.
    Earlier(u32),
}

impl ControllerMatch {
    /// Returns the state from which re-execution can go on, given a `recorded` one.
    pub(crate) fn import_state(self, cluster: &Cluster, loop_id: LoopId, recorded: &[u8]) -> Option<Vec<u8>> {
        match self {
            Self::Same => Some(recorded.into()),
            Self::Changed | Self::FormerRelease => None,
            Self::Earlier(version) => {
                let (program, period_ns) = (&cluster.program, cluster.settings.timing.period_ns);
                let revision = Some(ControllerRevision { version, ..*program.get_revision() });
                let stored_controller = &ControllerIdentity { revision, ..program.get_identity() };
                let conversion =
                    Conversion { loop_id, stored_controller, stored_period_ns: period_ns, period_ns, retention: None };
                let mut state = vec![0; program.get_state_size()];
                program.convert_state(&conversion, recorded, &mut state).ok().map(|()| state)
            }
        }
    }

    /// Says what a reader cannot do with the recording of the controller `name`.
    pub fn describe_limitation(self, name: &str) -> Option<String> {
        let rest = "Signatures, agreement, order and deadlines are checked as usual";
        match self {
            Self::Same => None,
            Self::Changed => Some(format!(
                "The controller {name:?} has changed since this recording was made, so no step is re-executed and no \
                 held setpoint is checked; those count as unverified. {rest}."
            )),
            Self::Earlier(version) => Some(format!(
                "The controller {name:?} has changed since its version {version} made this recording. Steps are \
                 re-executed only as far as it converts their states and gives their setpoints; the others count as \
                 unverified. {rest}."
            )),
            Self::FormerRelease => Some(format!(
                "An earlier release made this recording, and only that release can re-execute its steps, check its held \
                 setpoints and decode its commands; those count as unverified. {rest}."
            )),
        }
    }
}

/// Gives names and sizes to the records of a controller whose code is not available.
struct DescribedController {
    description: Description,
    unknown_state_setpoints: Option<Vec<f32>>,
}

impl Controller for DescribedController {
    type State = ();

    fn get_description(&self) -> Description {
        self.description.clone()
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        self.unknown_state_setpoints.clone()
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {
        unreachable!("the checker executes no step of a changed controller");
    }
}

/// Returns the registered controller `name`, for a recording of format version 1.
pub fn select_named_controller<'a>(registry: &'a Registry, name: &str) -> Result<&'a Registration> {
    registry.get(name).context(MISSING_CONTROLLER_TEXT)
}

/// Returns the controller with `fingerprint`, or else one with the recorded `description` that cannot execute.
/// `records_version` is that of the `recording.bin` which the nodes wrote.
pub fn select_recorded_controller(
    registry: &Registry,
    description: &Description,
    fingerprint: [u8; 8],
    records_version: u32,
) -> Result<(Registration, ControllerMatch)> {
    let mut registration = registry
        .get_version(&description.name, u64::from_be_bytes(fingerprint))
        .context(MISSING_CONTROLLER_TEXT)?
        .clone();
    let select_layout = |program: Program| {
        if records_version < recording::PROGRAM_VERSION { program.with_version_4_layout() } else { program }
    };
    registration.program = select_layout(registration.program);
    let (fingerprint, is_current) =
        (u64::from_be_bytes(fingerprint), records_version >= recording::STATE_LAYOUT_VERSION);
    if is_current && registration.program.get_fingerprint() == fingerprint {
        return Ok((registration, ControllerMatch::Same));
    }
    let present = registration.program.get_description();
    if is_current
        && description.version < present.version
        && *present == (Description { version: present.version, ..description.clone() })
    {
        return Ok((registration, ControllerMatch::Earlier(description.version)));
    }
    let unknown_state_setpoints = registration.program.get_unknown_state_setpoints().map(Vec::from);
    registration.program =
        select_layout(Program::new(DescribedController { description: description.clone(), unknown_state_setpoints })?);
    Ok((registration, if is_current { ControllerMatch::Changed } else { ControllerMatch::FormerRelease }))
}
