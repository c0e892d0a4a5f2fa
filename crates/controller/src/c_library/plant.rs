//! Calls a library's plant functions.

use std::ffi::c_void;
use std::sync::Arc;

use super::abi::{AdvancePlant, InitializePlant, RawPlant, SamplePlant, SetPlantParameters, StartEvent};
use crate::{Description, Plant, PlantSettings};

const PLANT_STATE_SIZE_MAX: usize = 16 << 20;

/// What all loops' plants share.
pub struct PlantModel {
    pub event_kinds: Vec<String>,
    state_size: usize,
    channel_count: usize,
    setpoint_count: usize,
    initialize: InitializePlant,
    advance: AdvancePlant,
    sample: SamplePlant,
    start_event: Option<StartEvent>,
    set_parameters: Option<SetPlantParameters>,
}

impl PlantModel {
    pub fn new(
        raw: &RawPlant,
        set_parameters: Option<SetPlantParameters>,
        description: &Description,
    ) -> Result<Self, String> {
        let event_kinds = raw.read_event_kinds()?;
        if raw.start_event.is_none() && !event_kinds.is_empty() {
            return Err("plant.start_event is NULL, but the plant declares event kinds".to_owned());
        }
        if raw.state_size > PLANT_STATE_SIZE_MAX {
            return Err(format!("plant.state_size is {}, expected at most {PLANT_STATE_SIZE_MAX}", raw.state_size));
        }
        Ok(Self {
            event_kinds,
            state_size: raw.state_size,
            channel_count: description.channels.len(),
            setpoint_count: description.setpoints.len(),
            initialize: raw.initialize.ok_or("plant.initialize is NULL")?,
            advance: raw.advance.ok_or("plant.advance is NULL")?,
            sample: raw.sample.ok_or("plant.sample is NULL")?,
            start_event: raw.start_event,
            set_parameters,
        })
    }
}

#[derive(Clone)]
#[repr(C, align(64))]
struct AlignedBlock([u8; 64]);

pub struct LibraryPlant {
    model: Arc<PlantModel>,
    state: Vec<AlignedBlock>,
}

impl LibraryPlant {
    pub fn new(model: Arc<PlantModel>, settings: &PlantSettings) -> Self {
        let state = vec![AlignedBlock([0; 64]); model.state_size.div_ceil(size_of::<AlignedBlock>())];
        let mut plant = Self { model, state };
        // SAFETY: the state is aligned, zeroed and at least of the declared size.
        unsafe {
            (plant.model.initialize)(plant.get_state_pointer(), settings.loop_id, settings.seed, settings.noise_scale)
        };
        plant
    }

    fn get_state_pointer(&mut self) -> *mut c_void {
        self.state.as_mut_ptr().cast()
    }
}

impl Plant for LibraryPlant {
    fn advance(&mut self, elapsed_s: f64, applied: &[f32]) {
        let applied = &applied[..self.model.setpoint_count];
        // SAFETY: the state is initialised, and `applied` has one value per setpoint.
        unsafe { (self.model.advance)(self.get_state_pointer(), elapsed_s, applied.as_ptr()) }
    }

    fn sample(&mut self, channels: &mut [f32]) {
        let channels = &mut channels[..self.model.channel_count];
        // SAFETY: the state is initialised, and `channels` has one value per channel.
        unsafe { (self.model.sample)(self.get_state_pointer(), channels.as_mut_ptr()) }
    }

    fn set_parameters(&mut self, parameters: &[f64]) {
        if let Some(set_parameters) = self.model.set_parameters {
            // SAFETY: the state is initialised, and `parameters` has one value per declared parameter.
            unsafe { set_parameters(self.get_state_pointer(), parameters.as_ptr()) }
        }
    }

    fn start_event(&mut self, kind: &str) {
        let index = self.model.event_kinds.iter().position(|known_kind| known_kind == kind);
        if let (Some(start_event), Some(index)) = (self.model.start_event, index) {
            // SAFETY: the state is initialised, and `index` is that of a declared event kind.
            unsafe { start_event(self.get_state_pointer(), index) }
        }
    }
}
