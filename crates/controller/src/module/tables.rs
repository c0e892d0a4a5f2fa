//! Puts the tables that a step computes on first use into the snapshot. Each step would otherwise compute them again.
//!
//! What a synthetic step has written is kept only if its repetition then gives the same results with less fuel. So the snapshot
//! holds no static variable and no stray write of any other step. It depends only on the module and the period.

use std::io;
use std::sync::Arc;

use quorumloop_sandbox::{Instance, MEMORY_SIZE_MAX, Snapshot};
use zerocopy::IntoBytes;

use super::INITIALIZATION_FUEL;
use super::image::Image;
use crate::StepError;
use crate::control_law::ControlLaw;
use crate::warm_up::{STEP_COUNT, SyntheticLoop};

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
    Ok(snapshot)
}
