//! Calls a module's controller functions, and waits for them.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use quorumloop_controller_api::module_abi::{Declaration, Function, Header};
use quorumloop_sandbox::Snapshot;

use super::baseline::{BASELINE_TIMEOUT, Optimizer};
use super::exchange::{
    AGE_LIMITS, COMMAND, COMMAND_RANGES, DATA, DATA_SIZE_MAX, INSTANCE_ERROR, PARAMETERS, PLAUSIBLE_RANGES, SETPOINTS,
    STATE, VALUES,
};
use super::image::Image;
use super::probe::Probe;
use super::runner::Runner;
use super::tables::{TableError, compute_tables};
use super::{INITIALIZATION_FUEL, ModuleCache, QUERY_FUEL, RULE_VERSION, compute_step_fuel};
use crate::control_law::ControlLaw;
use crate::erased_controller::{CodeIdentity, ErasedController};
use crate::isolation::lock_mutex;
use crate::module_interface::{LoadError, Module, ModuleRunner};
use crate::{
    Condition, INITIALIZATION_TIMEOUT, Indicator, Input, LoopLimits, ModuleHash, ModuleProbe, Parameter, StepError,
    StoredState, ValueName, math,
};

type StepImage = Result<Arc<Image>, StepError>;

#[derive(Clone)]
pub struct ModuleController {
    hash: ModuleHash,
    pub declaration: Declaration,
    /// After the initialization. Every function but the step starts from it.
    image: Arc<Image>,
    /// By the length of the period: with the tables that the module fills for it.
    step_images: Arc<Mutex<BTreeMap<i64, StepImage>>>,
    cache: ModuleCache,
    /// Present if `image` has baseline code.
    pub optimizer: Option<Arc<Optimizer<Self>>>,
}

/// The callers of these functions catch a panic, as that of a native controller.
fn unwrap_result<T>(result: Result<T, StepError>) -> T {
    result.unwrap_or_else(|error| std::panic::resume_unwind(Box::new(error)))
}

impl ModuleController {
    pub fn new(hash: ModuleHash, declaration: Declaration, image: Arc<Image>, cache: ModuleCache) -> Self {
        Self { hash, declaration, image, step_images: Arc::default(), cache, optimizer: None }
    }

    fn find_optimized(&self) -> Option<&Self> {
        self.optimizer.as_ref()?.find_optimized()
    }

    /// Returns the initialized module with the fastest code so far.
    pub fn get_image(&self) -> &Arc<Image> {
        &self.find_optimized().unwrap_or(self).image
    }

    pub fn check_initial_states(&self) -> Result<(), String> {
        [Function::InitialState, Function::DemonstrationState].into_iter().try_for_each(|function| {
            let result =
                self.compute_initial_state(function, INITIALIZATION_FUEL, 0, &mut vec![0; self.get_state_size()]);
            result.map_err(|error| format!("it has no initial state: {error}"))
        })
    }

    fn compute_initial_state(
        &self,
        function: Function,
        fuel_limit: u64,
        loop_id: u32,
        state: &mut [u8],
    ) -> Result<(), StepError> {
        let layout = &self.image.layout;
        self.get_image().use_instance(|instance| {
            layout.write_header(instance, &Header { loop_id, ..layout.header });
            layout.write_field(instance, STATE, state);
            layout.call_function(instance, function, fuel_limit)?;
            layout.read_field(instance, STATE, state);
            Ok(())
        })
    }

    fn call_conversion(&self, fuel_limit: u64, stored: &StoredState, state: &mut [u8]) -> bool {
        let (StoredState { loop_id, version, stored_period_ns, period_ns, bytes }, layout) =
            (*stored, &self.image.layout);
        let (argument, data_size) = (version.unwrap_or(u32::MAX), bytes.len() as u32);
        let header = Header { loop_id, argument, stored_period_ns, period_ns, data_size, ..layout.header };
        bytes.len() <= DATA_SIZE_MAX
            && unwrap_result(self.get_image().use_instance(|instance| {
                layout.write_header(instance, &header);
                layout.write_field(instance, DATA, bytes);
                layout.write_field(instance, STATE, state);
                let is_converted = layout.call_function(instance, Function::ConvertState, fuel_limit)? != 0;
                Ok(is_converted.then(|| layout.read_field(instance, STATE, state)).is_some())
            }))
    }

    fn get_step_image(&self, period_ns: i64) -> Result<Arc<Image>, TableError> {
        if let Some(optimized) = self.find_optimized() {
            return optimized.get_step_image(period_ns);
        }
        if !self.declaration.has_preparation {
            return Ok(self.image.clone());
        }
        let mut images = lock_mutex(&self.step_images);
        if let Some(image) = images.get(&period_ns) {
            return image.clone().map_err(TableError::Module);
        }
        let key = format!("tables {:02x?} rules {RULE_VERSION} period {period_ns}", self.hash);
        let timeout = if self.optimizer.is_some() { BASELINE_TIMEOUT } else { INITIALIZATION_TIMEOUT };
        let bytes =
            self.cache.get_value(&key, || compute_tables(&self.image, period_ns, timeout).map(|it| it.encode_bytes()));
        if let (Err(TableError::Module(StepError::Timeout)), Some(optimizer)) = (&bytes, &self.optimizer) {
            let optimized = optimizer.optimize_code().map_err(|error| io::Error::other(error.reason))?;
            return optimized.get_step_image(period_ns);
        }
        if let Err(TableError::Module(error)) = &bytes {
            images.insert(period_ns, Err(error.clone()));
        }
        let snapshot = Snapshot::decode_bytes(&bytes?);
        let snapshot = snapshot.ok_or_else(|| io::Error::other("the module's cached snapshot is invalid"))?;
        let image = Arc::new(Image::new(self.image.code.clone(), snapshot, self.image.layout));
        images.insert(period_ns, Ok(image.clone()));
        Ok(image)
    }
}

impl Module for ModuleController {
    fn get_hash(&self) -> ModuleHash {
        self.hash
    }

    fn get_rule_version(&self) -> u32 {
        RULE_VERSION
    }

    fn create_runner(&self, law: Arc<ControlLaw>, period_ns: i64) -> io::Result<Arc<dyn ModuleRunner>> {
        let image = self.get_step_image(period_ns).map_err(io::Error::other)?;
        let runner = Arc::new(Runner::new(law.clone(), image, period_ns)?);
        match &self.optimizer {
            Some(optimizer) => optimizer.wrap_runner(runner, law, period_ns),
            None => Ok(runner),
        }
    }

    fn create_probe(&self, law: Arc<ControlLaw>, period_ns: i64) -> io::Result<Box<dyn ModuleProbe>> {
        let image = self.get_step_image(period_ns).map_err(io::Error::other)?;
        Ok(Box::new(Probe::new(law, &image, compute_step_fuel(period_ns))?))
    }

    fn prepare_calls(&self, thread_count: usize) -> io::Result<()> {
        let layout = &self.image.layout;
        // This takes the page faults of the stack and the exchange buffer.
        self.get_image().reserve_instances(thread_count, |instance| {
            layout.write_header(instance, &layout.header);
            _ = layout.call_function(instance, Function::InitialState, QUERY_FUEL);
        })
    }

    fn optimize_code(&self) -> Result<(), LoadError> {
        self.optimizer.iter().try_for_each(|optimizer| optimizer.optimize_code().map(drop))
    }
}

impl ErasedController for ModuleController {
    fn get_state_size(&self) -> usize {
        self.declaration.state_size as usize
    }

    fn get_parameter_hash(&self) -> u64 {
        math::hash_bytes(&self.hash)
    }

    fn get_code_identity(&self) -> CodeIdentity {
        CodeIdentity::File
    }

    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32> {
        self.declaration.channels[channel_index].plausible_range.clone()
    }

    fn is_channel_used(&self, channel_index: usize) -> bool {
        self.declaration.channels[channel_index].is_used
    }

    fn get_age_limit_ms(&self, channel_index: usize) -> u32 {
        self.declaration.channels[channel_index].age_limit_ms
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        self.declaration.trip_ranges[setpoint_index].clone()
    }

    fn is_integer_field(&self, field_index: usize) -> bool {
        self.declaration.integer_field_indexes.contains(&field_index)
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        self.declaration.trip_setpoints.clone()
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        self.declaration.unknown_state_setpoints.clone()
    }

    fn get_parameters(&self) -> Vec<Parameter> {
        self.declaration.parameters.clone()
    }

    fn get_value_names(&self) -> Vec<ValueName> {
        self.declaration.value_names.clone()
    }

    fn get_indicators(&self) -> Vec<Indicator> {
        self.declaration.indicators.clone()
    }

    fn get_conditions(&self) -> Vec<Condition> {
        self.declaration.conditions.clone()
    }

    fn get_typical_readings(&self) -> Vec<f32> {
        self.declaration.typical_readings.clone()
    }

    fn write_initial_state(&self, loop_id: u32, state: &mut [u8]) {
        unwrap_result(self.compute_initial_state(Function::InitialState, INITIALIZATION_FUEL, loop_id, state));
    }

    fn write_restarted_state(&self, loop_id: u32, state: &mut [u8]) {
        unwrap_result(self.compute_initial_state(Function::InitialState, QUERY_FUEL, loop_id, state));
    }

    fn write_demonstration_state(&self, loop_id: u32, state: &mut [u8]) {
        unwrap_result(self.compute_initial_state(Function::DemonstrationState, INITIALIZATION_FUEL, loop_id, state));
    }

    fn step(&self, state: &mut [u8], input: &Input, setpoints: &mut [f32]) -> Result<(), StepError> {
        let image = self.get_step_image(input.period_ns).map_err(|error| match error {
            TableError::Module(StepError::Timeout) => StepError::Crash { signal: "a timeout of prepare_module" },
            TableError::Module(error) => error,
            TableError::Host(_) => INSTANCE_ERROR,
        })?;
        let fuel_limit = compute_step_fuel(input.period_ns);
        image
            .use_instance(|instance| image.layout.execute_step(instance, fuel_limit, (state, input, setpoints)))
            .map(drop)
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        let layout = &self.image.layout;
        unwrap_result(self.get_image().use_instance(|instance| {
            layout.write_header(instance, &layout.header);
            layout.write_field(instance, VALUES, declared);
            layout.write_field(instance, SETPOINTS, held);
            layout.call_function(instance, Function::SafeSetpoints, QUERY_FUEL)?;
            layout.read_field(instance, SETPOINTS, held);
            Ok(())
        }));
    }

    fn is_latching_command(&self, values: &[f32]) -> bool {
        let layout = &self.image.layout;
        unwrap_result(self.get_image().use_instance(|instance| {
            layout.write_header(instance, &layout.header);
            layout.write_field(instance, COMMAND, values);
            Ok(layout.call_function(instance, Function::IsLatchingCommand, QUERY_FUEL)? != 0)
        }))
    }

    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        self.call_conversion(INITIALIZATION_FUEL, stored, state)
    }

    fn convert_running_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        self.call_conversion(QUERY_FUEL, stored, state)
    }

    fn has_state_adapter(&self) -> bool {
        self.declaration.adapts_state
    }

    fn adapt_state(&self, state: &mut [u8], former_parameters: &[f64], parameters: &[f64]) {
        let layout = &self.image.layout;
        unwrap_result(self.get_image().use_instance(|instance| {
            layout.write_header(instance, &layout.header);
            layout.write_field(instance, DATA, former_parameters);
            layout.write_field(instance, PARAMETERS, parameters);
            layout.write_field(instance, STATE, state);
            layout.call_function(instance, Function::AdaptState, QUERY_FUEL)?;
            layout.read_field(instance, STATE, state);
            Ok(())
        }));
    }

    fn apply_parameters(&self, parameters: &[f64], period_ns: i64, limits: LoopLimits) -> Result<(), String> {
        let layout = &self.image.layout;
        let mut ranges = [(COMMAND_RANGES, limits.command_ranges), (PLAUSIBLE_RANGES, limits.plausible_ranges)];
        let result = self.get_image().use_instance(|instance| {
            layout.write_header(instance, &Header { period_ns, ..layout.header });
            layout.write_field(instance, PARAMETERS, parameters);
            layout.write_field(instance, AGE_LIMITS, limits.age_limits_ms);
            for (offset, ranges) in &ranges {
                let bounds = Vec::from_iter(ranges.iter().map(|range| [*range.start(), *range.end()]));
                layout.write_field(instance, *offset, &bounds[..]);
            }
            if layout.call_function(instance, Function::ApplyParameters, INITIALIZATION_FUEL)? == 0 {
                return Ok(Err(layout.read_message(instance)));
            }
            layout.read_field(instance, AGE_LIMITS, limits.age_limits_ms);
            for (offset, ranges) in &mut ranges {
                let mut bounds = vec![[0.0; 2]; ranges.len()];
                layout.read_field(instance, *offset, &mut bounds[..]);
                ranges.iter_mut().zip(bounds).for_each(|(range, [minimum, maximum])| *range = minimum..=maximum);
            }
            Ok(Ok(()))
        });
        result.map_err(|error| error.to_string())?
    }
}
