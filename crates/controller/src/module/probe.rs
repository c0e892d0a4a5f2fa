//! Executes steps on an instance that is restored only on request.

use std::io;
use std::sync::Arc;

use quorumloop_sandbox::Instance;

use super::exchange::ExchangeLayout;
use super::image::Image;
use crate::control_law::ControlLaw;
use crate::{ModuleProbe, Step, StepError};

pub struct Probe {
    law: Arc<ControlLaw>,
    layout: ExchangeLayout,
    instance: Instance,
    fuel_limit: u64,
}

impl Probe {
    pub fn new(law: Arc<ControlLaw>, image: &Image, fuel_limit: u64) -> io::Result<Self> {
        Ok(Self { law, layout: image.layout, instance: image.create_instance()?, fuel_limit })
    }
}

impl ModuleProbe for Probe {
    fn get_fuel_limit(&self) -> u64 {
        self.fuel_limit
    }

    fn restore_memory(&mut self) {
        self.instance.restore_snapshot();
    }

    fn execute_step(&mut self, step: Step, command: Option<&[f32]>) -> Result<u64, StepError> {
        let (Step { context, frames, state, setpoints, .. }, mut fuel) = (step, 0);
        self.law.execute_command_step_with(
            &context,
            &frames,
            command,
            state,
            setpoints,
            |state, input, setpoints| {
                fuel = self.layout.execute_step(&mut self.instance, self.fuel_limit, (state, input, setpoints))?;
                Ok(())
            },
        )?;
        Ok(fuel)
    }

    fn get_memory(&self) -> &[u8] {
        self.instance.get_memory()
    }
}
