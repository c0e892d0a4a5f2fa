//! Puts the tables that a step computes on first use into the snapshot. Each step would otherwise compute them again.
//!
//! What a synthetic step has written is kept only if its repetition then gives the same results with less fuel. So the snapshot
//! holds no static variable and no stray write of any other step. It depends only on the module and the period.
//!
//! All loops share the snapshot. If one with other parameters or readings would compute other tables, none is kept.

use std::io;
use std::sync::Arc;

use quorumloop_sandbox::{Instance, MEMORY_SIZE_MAX, Snapshot};
use zerocopy::IntoBytes;

use super::INITIALIZATION_FUEL;
use super::image::Image;
use crate::control_law::ControlLaw;
use crate::warm_up::{STEP_COUNT, SyntheticLoop};
use crate::{Input, Parameter, StepError};

/// A table that saves less fuel takes a step under a quarter of a microsecond.
const FUEL_SAVING_MIN: u64 = 1000;

/// Returns the snapshot from which steps with a period of `period_ns` start. An error is the host's.
pub fn compute_tables(law: &ControlLaw, image: &Image, period_ns: i64) -> io::Result<Arc<Snapshot>> {
    let (mut snapshot, mut synthetic_loop) = (image.snapshot.clone(), SyntheticLoop::new(law, period_ns));
    let (mut instance, mut fuel_budget) =
        (Instance::new(&image.code, snapshot.clone(), MEMORY_SIZE_MAX)?, INITIALIZATION_FUEL);
    for index in 0..STEP_COUNT {
        let result = synthetic_loop.advance_loop(index, |state, input, setpoints| {
            let (mut repeated_state, mut repeated_setpoints) = (state.to_vec(), setpoints.to_vec());
            instance.restore_snapshot();
            let fuel = image.layout.execute_step(&mut instance, fuel_budget, (state, input, setpoints))?;
            fuel_budget -= fuel;
            let arguments = (&mut repeated_state[..], input, &mut repeated_setpoints[..]);
            match image.layout.execute_step(&mut instance, fuel.saturating_sub(FUEL_SAVING_MIN), arguments) {
                Err(error @ StepError::Crash { .. }) => Err(error),
                result => Ok(result.is_ok()
                    && repeated_state == state
                    && repeated_setpoints.as_bytes() == setpoints.as_bytes()),
            }
        });
        match result {
            Ok(false) => {}
            Ok(true) => {
                snapshot = instance.take_snapshot().into();
                instance = Instance::new(&image.code, snapshot.clone(), MEMORY_SIZE_MAX)?;
            }
            Err(error @ StepError::Crash { .. }) => return Err(io::Error::other(error)),
            // The fuel of a failed step is unknown. All such steps together use at most a few times the budget.
            Err(_) => fuel_budget -= fuel_budget / 2,
        }
    }
    if !Arc::ptr_eq(&snapshot, &image.snapshot) {
        // A controller may refuse the limit of a range, and may round a small change away.
        for (loop_id, fraction) in [(1, 0.125), (2, 1.0)] {
            let parameters = Vec::from_iter(law.parameters.iter().map(|parameter| vary_parameter(parameter, fraction)));
            if do_tables_change_results(law, image, &snapshot, period_ns, (loop_id, &parameters))? {
                return Ok(image.snapshot.clone());
            }
        }
    }
    Ok(snapshot)
}

/// Returns the value at `fraction` of the distance from the default to the farther limit of the range.
fn vary_parameter(Parameter { range, default, .. }: &Parameter, fraction: f64) -> f64 {
    let limit = if default - range.start() > range.end() - default { range.start() } else { range.end() };
    default * (1.0 - fraction) + limit * fraction
}

/// True if a synthetic step of another loop has another result from `snapshot` than with tables that this loop has computed.
fn do_tables_change_results(
    law: &ControlLaw,
    image: &Image,
    snapshot: &Arc<Snapshot>,
    period_ns: i64,
    (loop_id, parameters): (u32, &[f64]),
) -> io::Result<bool> {
    let mut reference = Instance::new(&image.code, image.snapshot.clone(), MEMORY_SIZE_MAX)?;
    let mut instance = Instance::new(&image.code, snapshot.clone(), MEMORY_SIZE_MAX)?;
    let (mut synthetic_loop, mut fuel_budget) =
        (SyntheticLoop::new(law, period_ns).with_seed(loop_id), INITIALIZATION_FUEL);
    for index in 0..STEP_COUNT {
        let result = synthetic_loop.advance_loop(index, |state, input, setpoints| {
            let (input, mut other_state, mut other_setpoints) =
                (&Input { loop_id, parameters, ..*input }, state.to_vec(), setpoints.to_vec());
            fuel_budget -= image.layout.execute_step(&mut reference, fuel_budget, (state, input, setpoints))?;
            instance.restore_snapshot();
            let arguments = (&mut other_state[..], input, &mut other_setpoints[..]);
            fuel_budget -= image.layout.execute_step(&mut instance, fuel_budget, arguments)?;
            Ok(other_state != state || other_setpoints.as_bytes() != setpoints.as_bytes())
        });
        match result {
            Ok(false) => {}
            Ok(true) => return Ok(true),
            Err(error @ StepError::Crash { .. }) => return Err(io::Error::other(error)),
            Err(_) => {
                // A failed step can leave an incomplete table.
                reference.restore_snapshot();
                fuel_budget -= fuel_budget / 2;
            }
        }
    }
    Ok(false)
}
