//! Calls a module's plant functions. Each plant has an instance of its own, which is never restored.

use std::sync::Arc;

use quorumloop_controller_api::module_abi::{Function, Header};
use quorumloop_sandbox::{Instance, MEMORY_SIZE_MAX};

use super::INITIALIZATION_FUEL;
use super::exchange::{ExchangeLayout, PARAMETERS, SETPOINTS, VALUES};
use super::image::Image;
use crate::{Plant, PlantSettings};

pub struct ModulePlant {
    layout: ExchangeLayout,
    instance: Instance,
    event_kinds: Arc<[String]>,
}

impl ModulePlant {
    pub fn new(image: &Image, event_kinds: Arc<[String]>, settings: &PlantSettings) -> Self {
        let PlantSettings { loop_id, seed, noise_scale } = *settings;
        let instance = Instance::new(&image.code, image.snapshot.clone(), MEMORY_SIZE_MAX);
        let instance = instance.unwrap_or_else(|error| panic!("cannot create the plant of loop {loop_id}: {error}"));
        let mut plant = Self { layout: image.layout, instance, event_kinds };
        plant.call_function(Function::CreatePlant, Header { loop_id, seed, noise_scale, ..image.layout.header });
        plant
    }

    /// A failure is a panic, as in a native plant.
    fn call_function(&mut self, function: Function, header: Header) {
        self.layout.write_header(&mut self.instance, &header);
        if let Err(error) = self.layout.call_function(&mut self.instance, function, INITIALIZATION_FUEL) {
            panic!("the plant has failed in {function:?}: {error}");
        }
    }
}

impl Plant for ModulePlant {
    fn advance(&mut self, elapsed_s: f64, applied: &[f32]) {
        self.layout.write_field(&mut self.instance, SETPOINTS, &applied[..self.layout.header.setpoint_count.into()]);
        self.call_function(Function::AdvancePlant, Header { elapsed_s, ..self.layout.header });
    }

    fn sample(&mut self, channels: &mut [f32]) {
        let channels = &mut channels[..self.layout.header.channel_count.into()];
        self.layout.write_field(&mut self.instance, VALUES, channels);
        self.call_function(Function::SamplePlant, self.layout.header);
        self.layout.read_field(&self.instance, VALUES, channels);
    }

    fn set_parameters(&mut self, parameters: &[f64]) {
        self.layout.write_field(
            &mut self.instance,
            PARAMETERS,
            &parameters[..self.layout.header.parameter_count.into()],
        );
        self.call_function(Function::SetPlantParameters, self.layout.header);
    }

    fn start_event(&mut self, kind: &str) {
        if let Some(index) = self.event_kinds.iter().position(|known_kind| known_kind == kind) {
            self.call_function(Function::StartEvent, Header { argument: index as u32, ..self.layout.header });
        }
    }
}
