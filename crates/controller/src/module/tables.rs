//! Puts the tables that a step computes on first use into the snapshot. Each step would otherwise compute them again.
//!
//! What a synthetic step has written is kept only if its repetition then gives the same results with less fuel. So the snapshot
//! holds no static variable and no stray write of any other step. It depends only on the module and the period.
//!
//! All loops share the snapshot. If one with other parameters or readings would compute other tables, none is kept.

use std::io;
use std::sync::Arc;

use quorumloop_controller_api::module_abi::Function;
use quorumloop_sandbox::{Instance, MEMORY_SIZE_MAX, ResumableInstance, Snapshot};
use zerocopy::IntoBytes;

use super::INITIALIZATION_FUEL;
use super::image::Image;
use crate::control_law::ControlLaw;
use crate::warm_up::{STEP_COUNT, SyntheticLoop, read_thread_time};
use crate::{INITIALIZATION_TIMEOUT, Input, Parameter, StepError};

/// A table that saves less fuel takes a step under a quarter of a microsecond.
const FUEL_SAVING_MIN: u64 = 1000;

type Arguments<'a> = (&'a mut [u8], &'a Input<'a>, &'a mut [f32]);

/// Returns the snapshot from which steps with a period of `period_ns` start. An error is the host's, or a timeout.
pub fn compute_tables(law: &ControlLaw, image: &Image, period_ns: i64) -> io::Result<Arc<Snapshot>> {
    let create_sequence = |loop_id, fraction| StepSequence {
        law,
        image,
        period_ns,
        loop_id,
        parameters: law.parameters.iter().map(|parameter| vary_parameter(parameter, fraction)).collect(),
    };
    let snapshot = create_sequence(0, 0.0).collect_tables()?;
    if !Arc::ptr_eq(&snapshot, &image.snapshot) {
        // A controller may refuse the limit of a range, and may round a small change away.
        for sequence in [create_sequence(1, 0.125), create_sequence(2, 1.0)] {
            if !sequence.has_equal_results([&sequence.collect_tables()?, &snapshot])? {
                return Ok(image.snapshot.clone());
            }
        }
    }
    Ok(snapshot)
}

pub fn create_timeout_error() -> io::Error {
    let timeout_s = INITIALIZATION_TIMEOUT / 1_000_000_000;
    let message = format!("a synthetic step of the module does not finish within {timeout_s} s");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

/// Returns the value at `fraction` of the distance from the default to the farther limit of the range.
fn vary_parameter(Parameter { range, default, .. }: &Parameter, fraction: f64) -> f64 {
    let limit = if default - range.start() > range.end() - default { range.start() } else { range.end() };
    default * (1.0 - fraction) + limit * fraction
}

/// The synthetic steps of one loop.
struct StepSequence<'a> {
    law: &'a ControlLaw,
    image: &'a Image,
    period_ns: i64,
    /// Also the seed of its readings and commands.
    loop_id: u32,
    parameters: Vec<f64>,
}

impl StepSequence<'_> {
    fn visit_steps(&self, mut visit_step: impl FnMut(Arguments) -> io::Result<()>) -> io::Result<()> {
        let (loop_id, parameters) = (self.loop_id, &self.parameters[..]);
        let mut synthetic_loop = SyntheticLoop::new(self.law, self.period_ns).with_seed(loop_id);
        (0..STEP_COUNT).try_for_each(|index| {
            synthetic_loop.advance_loop(index, |state, input, setpoints| {
                visit_step((state, &Input { loop_id, parameters, ..*input }, setpoints))
            })
        })
    }

    fn collect_tables(&self) -> io::Result<Arc<Snapshot>> {
        let mut snapshot = self.image.snapshot.clone();
        let mut executor = Executor::new(self.image, &snapshot, INITIALIZATION_FUEL)?;
        self.visit_steps(|(state, input, setpoints)| {
            let (mut repeated_state, mut repeated_setpoints) = (state.to_vec(), setpoints.to_vec());
            let Some(fuel) = executor.execute_from_snapshot((state, input, setpoints))? else { return Ok(()) };
            let arguments = (&mut repeated_state[..], input, &mut repeated_setpoints[..]);
            if executor.execute_step(fuel.saturating_sub(FUEL_SAVING_MIN), arguments)?.is_some()
                && repeated_state == state
                && repeated_setpoints.as_bytes() == setpoints.as_bytes()
            {
                snapshot = executor.get_instance().take_snapshot().into();
                executor = Executor::new(self.image, &snapshot, executor.fuel_budget)?;
            }
            Ok(())
        })?;
        Ok(snapshot)
    }

    /// False if a step returns from both `snapshots` with different results.
    fn has_equal_results(&self, snapshots: [&Arc<Snapshot>; 2]) -> io::Result<bool> {
        let [first, second] = snapshots.map(|snapshot| Executor::new(self.image, snapshot, INITIALIZATION_FUEL));
        let (mut first, mut second, mut is_equal) = (first?, second?, true);
        self.visit_steps(|(state, input, setpoints)| {
            let (mut other_state, mut other_setpoints) = (state.to_vec(), setpoints.to_vec());
            if first.execute_from_snapshot((state, input, setpoints))?.is_some()
                && second.execute_from_snapshot((&mut other_state, input, &mut other_setpoints))?.is_some()
            {
                is_equal &= other_state == state && other_setpoints.as_bytes() == setpoints.as_bytes();
            }
            Ok(())
        })?;
        Ok(is_equal)
    }
}

/// Executes steps within limits on their fuel and their time. Fuel alone bounds the time only loosely.
struct Executor<'a> {
    image: &'a Image,
    /// `None` during a step, and after a timeout.
    resumable: Option<ResumableInstance>,
    fuel_budget: u64,
}

impl<'a> Executor<'a> {
    fn new(image: &'a Image, snapshot: &Arc<Snapshot>, fuel_budget: u64) -> io::Result<Self> {
        let resumable = Some(ResumableInstance::new(&image.code, snapshot.clone(), MEMORY_SIZE_MAX)?);
        Ok(Self { image, resumable, fuel_budget })
    }

    fn get_instance(&mut self) -> &mut Instance {
        &mut self.resumable.as_mut().expect("no step has timed out").instance
    }

    /// As [`Self::execute_step`], after a restoration and at the cost of `fuel_budget`.
    fn execute_from_snapshot(&mut self, arguments: Arguments) -> io::Result<Option<u64>> {
        self.get_instance().restore_snapshot();
        let fuel = self.execute_step(self.fuel_budget, arguments)?;
        // The fuel of a failed step is unknown. All such steps together use at most twice the budget.
        self.fuel_budget -= fuel.unwrap_or(self.fuel_budget / 2);
        Ok(fuel)
    }

    /// Returns the fuel used, or `None` if the step fails on every host.
    fn execute_step(&mut self, fuel_limit: u64, (state, input, setpoints): Arguments) -> io::Result<Option<u64>> {
        let (layout, ends_at) = (self.image.layout, read_thread_time() + INITIALIZATION_TIMEOUT);
        layout.write_step_arguments(self.get_instance(), state, input, setpoints);
        let call = self.resumable.take().expect("no step has timed out").start_call(Function::Step as u32, fuel_limit);
        let (result, resumable) =
            call.continue_call(|| read_thread_time() >= ends_at).map_err(|_| create_timeout_error())?;
        match layout.read_step_results(&self.resumable.insert(resumable).instance, result, state, setpoints) {
            Err(error @ StepError::Crash { .. }) => Err(io::Error::other(error)),
            result => Ok(result.ok()),
        }
    }
}
