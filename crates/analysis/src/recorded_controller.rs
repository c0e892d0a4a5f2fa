//! Selects the controller with which a recording is read, and says how much of it can be re-executed.

use anyhow::{Context, Result};
use quorumloop_controller::{
    Controller, ControllerIdentity, ControllerRevision, Conversion, Description, Input, Program, Registration, Registry,
};
use quorumloop_engine::Cluster;
use quorumloop_wire::LoopId;

/// How the controller that reads a recording relates to the one that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControllerMatch {
    Same,
    /// The fingerprints differ, so no step is re-executed.
    Changed,
    /// The recording is of format version 1, whose states have another layout. Steps are re-executed if the controller
    /// takes those states, but only their setpoints are compared, and a difference proves nothing.
    Unknown,
    /// The recording is of this earlier version of the controller, whose description is otherwise equal. Steps are
    /// re-executed as for [`Self::Unknown`].
    Earlier(u32),
}

impl ControllerMatch {
    /// Returns the state from which re-execution can go on, given a `recorded` one.
    pub(crate) fn import_state(self, cluster: &Cluster, loop_id: LoopId, recorded: &[u8]) -> Option<Vec<u8>> {
        match self {
            Self::Same => Some(recorded.into()),
            Self::Changed => None,
            Self::Unknown | Self::Earlier(_) => {
                let (program, period_ns) = (&cluster.program, cluster.settings.timing.period_ns);
                let revision = match self {
                    Self::Earlier(version) => Some(ControllerRevision { version, ..*program.get_revision() }),
                    _ => None,
                };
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
            Self::Unknown => Some(format!(
                "quorumloop 0.1.0 made this recording. Its steps are re-executed only as far as today's {name:?} takes \
                 their states and gives their setpoints; the others count as unverified. {rest}."
            )),
        }
    }
}

/// Gives names and sizes to the records of a controller whose code is not available.
struct DescribedController {
    description: Description,
    provisional_setpoints: Option<Vec<f32>>,
}

impl Controller for DescribedController {
    type State = ();
    const TRIAL_STEP_COUNT: u32 = 0;

    fn get_description(&self) -> Description {
        self.description.clone()
    }

    fn get_provisional_setpoints(&self) -> Option<Vec<f32>> {
        self.provisional_setpoints.clone()
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {
        unreachable!("the checker executes no step of a changed controller");
    }
}

/// Returns the registered controller `name`, for a recording of format version 1.
pub fn select_named_controller<'a>(registry: &'a Registry, name: &str) -> Result<&'a Registration> {
    registry.get(name).context("cannot read the recording; if its controller is a library, pass --controller-library")
}

/// Returns the controller with `fingerprint`, or else one with the recorded `description` that cannot execute.
pub fn select_recorded_controller(
    registry: &Registry,
    description: &Description,
    fingerprint: [u8; 8],
) -> Result<(Registration, ControllerMatch)> {
    let mut registration = select_named_controller(registry, &description.name)?.clone();
    let fingerprint = u64::from_be_bytes(fingerprint);
    if registration.program.has_fingerprint(fingerprint) {
        registration.program = registration.program.with_fingerprint(fingerprint);
        return Ok((registration, ControllerMatch::Same));
    }
    let present = registration.program.get_description();
    if description.version < present.version
        && *present == (Description { version: present.version, ..description.clone() })
    {
        return Ok((registration, ControllerMatch::Earlier(description.version)));
    }
    let provisional_setpoints = registration.program.get_provisional_setpoints().map(Vec::from);
    registration.program =
        Program::new(DescribedController { description: description.clone(), provisional_setpoints })?;
    Ok((registration, ControllerMatch::Changed))
}
