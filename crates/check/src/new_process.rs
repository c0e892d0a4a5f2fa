//! Executes the recorded steps in a newly started program, as another replica does.
//!
//! Step processes are forks, so they share their addresses and whatever the first step has left in a global variable.
//! The new program has other addresses, no warm-up, and executes the last step first.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::process::{Command, Stdio};

use quorumloop_controller::{INITIALIZATION_TIMEOUT, Registration, StepContext, StepError};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::CheckSettings;
use crate::recording::{RecordedStep, StepInput, StepOutput};

/// `loop_id`, `period`, `previous_period`, `is_state_lost`, and the other fields of a [`StepInput`].
type EncodedInput = (u32, i64, i64, bool, Vec<Vec<u8>>, Option<Vec<f32>>, Vec<u8>);
/// The state and the setpoints of each step that succeeded, and the initial state of each loop.
type EncodedResults = (Vec<Option<(Vec<u8>, Vec<f32>)>>, Vec<Vec<u8>>);

pub struct Results {
    /// By step.
    pub outcomes: Vec<Result<StepOutput, StepError>>,
    /// By loop.
    pub initial_states: Vec<Vec<u8>>,
}

fn replace_content(mut file: &File, bytes: postcard::Result<Vec<u8>>) -> io::Result<()> {
    file.rewind()?;
    file.write_all(&bytes.map_err(io::Error::other)?)
}

fn read_content(mut file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    file.set_len(0).map(|()| bytes)
}

/// `command` must call [`replay_standard_input`]. Its standard input is a file that takes the results too, because the
/// controller may print to the standard output.
pub fn replay_in_new_process(command: &mut Command, steps: &[RecordedStep]) -> io::Result<Results> {
    let encode_input = |step: &RecordedStep| -> EncodedInput {
        let StepInput { context, frames, command, state } = step.input.clone();
        (context.loop_id, context.period, context.previous_period, context.is_state_lost, frames, command, state)
    };
    let file = File::from(memfd_create("quorumloop-check", MemfdFlags::CLOEXEC)?);
    replace_content(&file, postcard::to_stdvec(&Vec::from_iter(steps.iter().map(encode_input))))?;
    let status = command.stdin(file.try_clone()?).stdout(Stdio::null()).status()?;
    if !status.success() {
        return Err(io::Error::other(status.to_string()));
    }
    let (outputs, initial_states): EncodedResults =
        postcard::from_bytes(&read_content(&file)?).map_err(io::Error::other)?;
    let error = StepError::Crash { signal: "a fault, a timeout or an invalid result" };
    let outputs = outputs.into_iter().map(|output| output.map(|(state, setpoints)| StepOutput { state, setpoints }));
    Ok(Results { outcomes: outputs.map(|output| output.ok_or(error.clone())).collect(), initial_states })
}

/// The part of [`check_controller_with_new_process`](crate::check_controller_with_new_process) that the new process does.
pub fn replay_standard_input(registration: &Registration, settings: &CheckSettings) -> io::Result<()> {
    let file = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let inputs: Vec<EncodedInput> = postcard::from_bytes(&read_content(&file)?).map_err(io::Error::other)?;
    let program = registration.program.with_isolation(true).with_period(settings.period_ns).without_warm_up();
    // A replica forks before it computes an initial state.
    program.start_zygote()?;
    let compute_initial_state = |loop_id| {
        let mut state = vec![0; program.get_state_size()];
        program.with_demonstration().write_initial_state(loop_id, &mut state);
        state
    };
    let mut initial_states =
        Vec::from_iter((0..=inputs.last().map_or(0, |input| input.0)).rev().map(compute_initial_state));
    initial_states.reverse();
    let mut timeout = settings.get_timeout() + INITIALIZATION_TIMEOUT;
    let execute_step = |(loop_id, period, previous_period, is_state_lost, frames, command, state): EncodedInput| {
        let context = StepContext { loop_id, period, previous_period, period_ns: settings.period_ns, is_state_lost };
        let outcome = StepInput { context, frames, command, state }.execute_timed(&program, timeout).0;
        if matches!(outcome, Err(StepError::Timeout)) {
            timeout = settings.step_budget.as_nanos() as i64;
        }
        outcome.ok().map(|output| (output.state, output.setpoints))
    };
    let mut outputs = Vec::from_iter(inputs.into_iter().rev().map(execute_step));
    outputs.reverse();
    replace_content(&file, postcard::to_stdvec::<EncodedResults>(&(outputs, initial_states)))
}
