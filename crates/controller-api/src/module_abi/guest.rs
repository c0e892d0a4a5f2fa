//! Serves the calls of a node inside a module that is written in Rust.

use std::ops::RangeInclusive;

use zerocopy::{FromBytes, IntoBytes, TryFromBytes};

use super::{ChannelDeclaration, Declaration, Exchange, Function, Header};
use crate::{Controller, Input, LoopLimits, Plant, PlantSettings, StoredState};

/// Makes the crate a controller module, if it is built as a `cdylib` for the target `wasm32-unknown-unknown`.
///
/// The first argument creates the [`Controller`](crate::Controller). It is evaluated once, so it may compute tables. The optional
/// others are those of `Registry::register`: a function that creates a [`Plant`](crate::Plant), and that plant's event kinds.
#[macro_export]
macro_rules! export_controller {
    ($controller:expr $(,)?) => {
        $crate::export_controller!(@guest $controller, None);
    };
    ($controller:expr, $create_plant:expr, $event_kinds:expr $(,)?) => {
        $crate::export_controller!(
            @guest $controller,
            Some((|settings| ::std::boxed::Box::new(($create_plant)(settings)), $event_kinds))
        );
    };
    (@guest $controller:expr, $plant:expr) => {
        const _: () = {
            #[allow(unsafe_code, dead_code)]
            #[cfg_attr(target_family = "wasm", unsafe(no_mangle))]
            extern "C" fn quorumloop_call_v1(function: u32) -> u32 {
                // SAFETY: only a node calls this function, in a module, which has one thread and cannot be entered twice.
                unsafe { $crate::module_abi::Guest::serve_call(function, || $crate::module_abi::Guest::new($controller, $plant)) }
            }
        };
    };
}

/// Creates a plant, and names its event kinds.
pub type PlantFactory = (fn(&PlantSettings) -> Box<dyn Plant>, &'static [&'static str]);

/// A module's controller and plant.
pub struct Guest<C> {
    controller: C,
    plant_factory: Option<PlantFactory>,
    plant: Option<Box<dyn Plant>>,
}

#[expect(unsafe_code, reason = "this is the boundary to the node")]
// SAFETY: every field is a number, or an array of numbers.
static mut EXCHANGE: Exchange = unsafe { std::mem::zeroed() };
/// The `Guest` that `Function::Initialize` has created.
static mut GUEST: *mut () = std::ptr::null_mut();

impl<C: Controller> Guest<C> {
    /// Takes the arguments of [`export_controller`].
    pub fn new(controller: C, plant_factory: Option<PlantFactory>) -> Self {
        Self { controller, plant_factory, plant: None }
    }

    /// Executes the [`Function`] with the number `function`.
    ///
    /// # Safety
    /// All calls must have the same `C`, and none may overlap another.
    #[expect(unsafe_code, reason = "this is the boundary to the node")]
    pub unsafe fn serve_call(function: u32, create_guest: fn() -> Self) -> u32 {
        let exchange = &raw mut EXCHANGE;
        match Function::try_read_from_bytes(function.as_bytes()).expect("the node uses this version of the interface") {
            Function::LocateExchange => exchange.addr() as u32,
            Function::Initialize => {
                std::panic::set_hook(Box::new(|info| {
                    let exchange = &raw mut EXCHANGE;
                    // SAFETY: a panic ends the call with a trap, so no other reference to the exchange is used again.
                    write_message(unsafe { &mut *exchange }, &describe_panic(info));
                }));
                // SAFETY: no other call is running.
                unsafe { GUEST = Box::into_raw(Box::new(create_guest())).cast() };
                0
            }
            // SAFETY: no other call is running, and `GUEST` is null or points to a `Self`.
            function => unsafe {
                GUEST.cast::<Self>().as_mut().expect("it is initialized").call_function(function, &mut *exchange)
            },
        }
    }

    fn call_function(&mut self, function: Function, exchange: &mut Exchange) -> u32 {
        let (controller, header) = (&self.controller, exchange.header);
        let Header { loop_id, period_ns, .. } = header;
        let setpoints = &mut exchange.setpoints[..header.setpoint_count.into()];
        let values = &mut exchange.values[..header.channel_count.into()];
        let command = &exchange.command[..header.command_field_count.into()];
        let parameters = &exchange.parameters[..header.parameter_count.into()];
        let mut write_state = |state: C::State| state.write_to_prefix(&mut exchange.state).is_ok();
        match (function, &mut self.plant) {
            (Function::Describe, _) => {
                let data = postcard::to_slice(&self.create_declaration(), &mut exchange.data);
                return data.expect("the declaration must have at most 64 KiB").len() as u32;
            }
            (Function::InitialState, _) => _ = write_state(controller.get_initial_state(loop_id)),
            (Function::DemonstrationState, _) => _ = write_state(controller.get_demonstration_state(loop_id)),
            (Function::Step, _) => {
                let input = Input {
                    loop_id,
                    period: header.period,
                    elapsed_periods: header.elapsed_periods,
                    period_ns,
                    is_state_lost: header.is_state_lost != 0,
                    is_gap_unknown: header.is_gap_unknown != 0,
                    is_operator_tripped: header.is_operator_tripped != 0,
                    parameters,
                    command: (header.has_command != 0).then_some(command),
                    has_had_command: header.has_had_command != 0,
                    values: zerocopy::transmute_ref!(&*values),
                    ages: zerocopy::transmute_ref!(&exchange.ages[..values.len()]),
                };
                controller.step(cast_state(&mut exchange.state), &input, setpoints);
            }
            (Function::SafeSetpoints, _) => {
                controller.write_safe_setpoints(&exchange.values[..setpoints.len()], setpoints)
            }
            (Function::IsLatchingCommand, _) => return controller.is_latching_command(command).into(),
            (Function::ConvertState, _) => {
                let version = Some(header.argument).filter(|&version| version != u32::MAX);
                let (stored_period_ns, bytes) = (header.stored_period_ns, &exchange.data[..header.data_size as usize]);
                let stored = StoredState { loop_id, version, stored_period_ns, period_ns, bytes };
                return controller.convert_state(&stored).is_some_and(write_state).into();
            }
            (Function::AdaptState, _) => {
                let (former_parameters, _) = <[f64]>::ref_from_prefix_with_elems(&exchange.data, parameters.len())
                    .expect("the buffer is aligned, and has room for all parameters");
                controller.adapt_state(cast_state(&mut exchange.state), former_parameters, parameters);
            }
            (Function::PrepareModule, _) => controller.prepare_module(period_ns),
            (Function::ApplyParameters, _) => return apply_parameters(controller, exchange).into(),
            (Function::CreatePlant, plant) => {
                let settings = PlantSettings { loop_id, seed: header.seed, noise_scale: header.noise_scale };
                *plant = self.plant_factory.map(|(create_plant, _)| create_plant(&settings));
            }
            (Function::SetPlantParameters, Some(plant)) => plant.set_parameters(parameters),
            (Function::AdvancePlant, Some(plant)) => plant.advance(header.elapsed_s, setpoints),
            (Function::SamplePlant, Some(plant)) => plant.sample(values),
            (Function::StartEvent, Some(plant)) => {
                self.plant_factory
                    .into_iter()
                    .for_each(|(_, kinds)| plant.start_event(kinds[header.argument as usize]));
            }
            _ => unreachable!("the node creates a plant before it uses it"),
        }
        0
    }

    fn create_declaration(&self) -> Declaration {
        let (controller, description) = (&self.controller, self.controller.get_description());
        let declare_channel = |index| ChannelDeclaration {
            plausible_range: controller.get_plausible_range(index),
            is_used: controller.is_channel_used(index),
            age_limit_ms: controller.get_age_limit_ms(index),
        };
        let field_indexes = 0..description.command_fields.len();
        Declaration {
            state_size: size_of::<C::State>() as u32,
            channels: (0..description.channels.len()).map(declare_channel).collect(),
            trip_ranges: (0..description.setpoints.len()).map(|index| controller.get_trip_range(index)).collect(),
            integer_field_indexes: field_indexes.filter(|&index| controller.is_integer_field(index)).collect(),
            trip_setpoints: controller.get_trip_setpoints(),
            unknown_state_setpoints: controller.get_unknown_state_setpoints(),
            typical_readings: controller.get_typical_readings(),
            conditions: controller.get_conditions(),
            parameters: controller.get_parameters(),
            value_names: controller.get_value_names(),
            indicators: controller.get_indicators(),
            adapts_state: true,
            has_preparation: true,
            event_kinds: self.plant_factory.map(|(_, kinds)| kinds.iter().map(|&kind| kind.into()).collect()),
            description,
        }
    }
}

/// Two copies of the state would take a tenth of the inverter's step.
#[expect(unsafe_code, reason = "zerocopy needs `KnownLayout` for this, which `Controller::State` does not require")]
fn cast_state<State: FromBytes + IntoBytes>(bytes: &mut [u8]) -> &mut State {
    let pointer = bytes.as_mut_ptr().cast::<State>();
    assert!(pointer.is_aligned() && size_of::<State>() <= bytes.len(), "the state's alignment must be at most 64");
    // SAFETY: the size and the alignment fit, any bytes are a `State`, and a `State` has no padding.
    unsafe { &mut *pointer }
}

fn apply_parameters(controller: &impl Controller, exchange: &mut Exchange) -> bool {
    let Header { period_ns, channel_count, command_field_count, parameter_count, .. } = exchange.header;
    let bounds = [
        &mut exchange.command_ranges[..command_field_count.into()],
        &mut exchange.plausible_ranges[..channel_count.into()],
    ];
    let mut ranges: [Vec<RangeInclusive<f32>>; 2] =
        bounds.each_ref().map(|bounds| bounds.iter().map(|&[minimum, maximum]| minimum..=maximum).collect());
    let [command_ranges, plausible_ranges] = &mut ranges;
    let age_limits_ms = &mut exchange.age_limits_ms[..channel_count.into()];
    let limits = LoopLimits { command_ranges, plausible_ranges, age_limits_ms };
    let result = controller.apply_parameters(&exchange.parameters[..parameter_count.into()], period_ns, limits);
    for (bounds, range) in bounds.into_iter().flatten().zip(ranges.into_iter().flatten()) {
        *bounds = range.into_inner().into();
    }
    result.map_err(|message| write_message(exchange, &message)).is_ok()
}

fn describe_panic(info: &std::panic::PanicHookInfo) -> String {
    let text = info.payload_as_str().unwrap_or("no message");
    info.location().map_or_else(|| text.into(), |location| format!("{location}: {text}"))
}

fn write_message(exchange: &mut Exchange, message: &str) {
    let size = message.len().min(exchange.message.len());
    exchange.message[..size].copy_from_slice(&message.as_bytes()[..size]);
    exchange.header.message_size = size as u32;
}
