//! Turns the bytes of a module into a registration: rewrites, compiles and initializes it, and reads its declaration.

use std::sync::Arc;

use quorumloop_controller_api::module_abi::{Declaration, Exchange, Function, Header, STATE_BUFFER_SIZE};
use quorumloop_sandbox::{Code, Compiler, MEMORY_SIZE_MAX, ResumableInstance, Snapshot, hash_compiler, rewrite_module};
use sha2::{Digest, Sha256};

use super::baseline::{BASELINE_TIMEOUT, Optimizer};
use super::compilation::compile_within_limits;
use super::controller::ModuleController;
use super::exchange::{DATA, DATA_SIZE_MAX, ExchangeLayout};
use super::image::Image;
use super::plant::ModulePlant;
use super::{INITIALIZATION_FUEL, ModuleCache, QUERY_FUEL, RULE_VERSION};
use crate::deferred_optimization::BASELINE_PROGRAMS;
use crate::module_interface::LoadError;
use crate::warm_up::read_thread_time;
use crate::{INITIALIZATION_TIMEOUT, ModuleHash, PARAMETER_COUNT_MAX, Program, Registration, StepError};

/// What the cache keeps of a module: the address of its exchange, its declaration, its initialized snapshot and its machine code.
type CacheEntry<'a> = (usize, &'a [u8], &'a [u8], &'a [u8]);

impl Registration {
    /// Loads the controller, and the plant if there is one, from the WebAssembly module `bytes`, or returns why that is refused.
    /// The module needs no trust, and its time and memory are bounded. `cache` saves compiling and initializing it again.
    pub fn load_module(bytes: &[u8], cache: &ModuleCache) -> Result<Self, String> {
        load_registration(bytes, cache).map_err(|error| error.reason)
    }
}

/// As [`Registration::load_module`].
pub(crate) fn load_registration(bytes: &[u8], cache: &ModuleCache) -> Result<Registration, LoadError> {
    let hash: ModuleHash = Sha256::digest(bytes).into();
    let key = format!("code {hash:02x?} rules {RULE_VERSION} compiler {}", hash_compiler()?);
    let source = Source { bytes: bytes.into(), hash, key, cache: cache.clone() };
    let controller = match cache.find_value(&source.key) {
        Some(entry) => source.create_controller(&entry, Compiler::Optimizing)?,
        // Only the optimizing compiler refuses a module, so that all hosts refuse the same ones.
        None => source.try_baseline_compiler().map_or_else(|| source.load_optimized(), Ok)?,
    };
    let Declaration { description, event_kinds, .. } = controller.declaration.clone();
    let (image, has_baseline_code) = (controller.get_image().clone(), controller.optimizer.is_some());
    let program = Program::from_erased(description, Box::new(controller.clone()), Some(Arc::new(controller)))
        .map_err(|error| error.to_string())?;
    if has_baseline_code {
        BASELINE_PROGRAMS.with_borrow_mut(|programs| programs.get_or_insert_default().push(program.clone()));
    }
    let Some(event_kinds) = event_kinds else { return Ok(Registration::without_plant(program)) };
    let plant_kinds = Arc::<[String]>::from(event_kinds.clone());
    Ok(Registration::new(program, move |settings| ModulePlant::new(&image, plant_kinds.clone(), settings), event_kinds))
}

/// A module's file, and where its optimized code is kept.
#[derive(Clone)]
struct Source {
    bytes: Arc<[u8]>,
    hash: ModuleHash,
    key: String,
    cache: ModuleCache,
}

impl Source {
    fn load_optimized(&self) -> Result<ModuleController, LoadError> {
        let entry = self.cache.get_value(&self.key, || create_cache_entry(&self.bytes, Compiler::Optimizing))?;
        self.create_controller(&entry, Compiler::Optimizing)
    }

    /// Returns `None` outside [`defer_optimization`](crate::defer_optimization), and after any failure.
    fn try_baseline_compiler(&self) -> Option<ModuleController> {
        if BASELINE_PROGRAMS.with_borrow(Option::is_none) || !Compiler::Baseline.is_available() {
            return None;
        }
        let entry = create_cache_entry(&self.bytes, Compiler::Baseline).ok()?;
        let (mut controller, source) = (self.create_controller(&entry, Compiler::Baseline).ok()?, self.clone());
        controller.optimizer = Some(Arc::new(Optimizer::new(move || source.load_optimized())));
        Some(controller)
    }

    fn create_controller(&self, entry: &[u8], compiler: Compiler) -> Result<ModuleController, LoadError> {
        let entry = postcard::from_bytes(entry).map_err(|error| format!("its cache entry is invalid: {error}"))?;
        let (address, declaration, snapshot, machine_code): CacheEntry = entry;
        let declaration = decode_declaration(declaration)?;
        let snapshot = Snapshot::decode_bytes(snapshot).ok_or_else(|| "its cached snapshot is invalid".to_string())?;
        let layout = ExchangeLayout { address, header: create_header(&declaration) };
        let image = Arc::new(Image::new(load_code(machine_code, compiler)?, snapshot, layout));
        let controller = ModuleController::new(self.hash, declaration, image, self.cache.clone());
        controller.check_initial_states()?;
        Ok(controller)
    }
}

#[expect(unsafe_code, reason = "this is the boundary to generated machine code")]
fn load_code(machine_code: &[u8], compiler: Compiler) -> Result<Code, String> {
    // SAFETY: the callers have just compiled it, or have it from the cache, which verifies an entry's digest and owner.
    unsafe { Code::load_bytes(machine_code, compiler) }
}

fn create_cache_entry(bytes: &[u8], compiler: Compiler) -> Result<Vec<u8>, LoadError> {
    let rewritten = rewrite_module(bytes)?;
    let machine_code = compile_within_limits(&rewritten.bytes, compiler)?;
    let (code, memory_size) = (load_code(&machine_code, compiler)?, rewritten.snapshot.get_memory().len());
    let timeout = if compiler == Compiler::Baseline { BASELINE_TIMEOUT } else { INITIALIZATION_TIMEOUT };
    let instance = ResumableInstance::new(&code, rewritten.snapshot.into(), MEMORY_SIZE_MAX);
    let instance = instance.map_err(|error| error.to_string())?;

    let (address, instance) = call_with_timeout(instance, Function::LocateExchange, (QUERY_FUEL, timeout), None)?;
    let layout = ExchangeLayout { address: address as usize, ..ExchangeLayout::default() };
    if layout.address + size_of::<Exchange>() > memory_size {
        return Err(
            format!("its exchange buffer at address {address} exceeds its memory of {memory_size} bytes").into()
        );
    }
    let (_, instance) =
        call_with_timeout(instance, Function::Initialize, (INITIALIZATION_FUEL, timeout), Some(&layout))?;
    let snapshot = instance.instance.take_snapshot().encode_bytes();
    let (size, instance) =
        call_with_timeout(instance, Function::Describe, (INITIALIZATION_FUEL, timeout), Some(&layout))?;
    let mut declaration = vec![0; (size as usize).min(DATA_SIZE_MAX)];
    layout.read_field(&instance.instance, DATA, &mut declaration[..]);
    // Postcard copies a `&[u8]` in one piece only when it reads one.
    let mut entry = postcard::to_stdvec(&layout.address).expect("a vector has no limit");
    for part in [declaration, snapshot, machine_code] {
        entry = postcard::to_extend(&part.len(), entry).expect("a vector has no limit");
        entry.extend(part);
    }
    Ok(entry)
}

/// Fuel alone bounds the time only loosely, because a unit can be a cache miss.
fn call_with_timeout(
    instance: ResumableInstance,
    function: Function,
    (fuel_limit, timeout): (u64, i64),
    layout: Option<&ExchangeLayout>,
) -> Result<(u32, ResumableInstance), String> {
    let (ends_at, call) = (read_thread_time() + timeout, instance.start_call(function as u32, fuel_limit));
    let Ok((result, instance)) = call.continue_call(|| read_thread_time() >= ends_at) else {
        return Err(format!("its initialization does not finish within {} s", timeout / 1_000_000_000));
    };
    let error = match result {
        Ok(result) => return Ok((result.value, instance)),
        Err(error) => error,
    };
    Err(match layout.map(|layout| layout.convert_error(&instance.instance, error)) {
        Some(StepError::OutOfFuel) => format!("its initialization does not finish within {fuel_limit} units of fuel"),
        Some(StepError::Panic { message }) => format!("its initialization has failed: {message}"),
        _ => format!("its initialization has failed with {error}"),
    })
}

/// Checks what [`Program`] does not: that each list has its length, and fits the exchange.
fn decode_declaration(bytes: &[u8]) -> Result<Declaration, String> {
    // Each zero is an empty list, in place of one that an older module omits at the end.
    let declaration: Declaration = postcard::from_bytes(&[bytes, &[0; 5]].concat())
        .map_err(|error| format!("its declaration is invalid: {error}"))?;
    let Declaration { description, state_size, channels, trip_ranges, parameters, .. } = &declaration;
    if channels.len() != description.channels.len() || trip_ranges.len() != description.setpoints.len() {
        return Err("its declaration is invalid: it needs one entry per channel and one per setpoint".into());
    }
    for (quantity, value, limit) in [
        ("state size in bytes", *state_size as usize, STATE_BUFFER_SIZE),
        ("parameter count", parameters.len(), PARAMETER_COUNT_MAX),
        ("channel count", channels.len(), crate::CHANNEL_COUNT_MAX),
        ("setpoint count", trip_ranges.len(), crate::SETPOINT_COUNT_MAX),
        ("command field count", description.command_fields.len(), crate::COMMAND_FIELD_COUNT_MAX),
    ] {
        if value > limit {
            return Err(format!("controller {:?}: {quantity} is {value}, expected at most {limit}", description.name));
        }
    }
    Ok(declaration)
}

fn create_header(Declaration { description, parameters, .. }: &Declaration) -> Header {
    Header {
        channel_count: description.channels.len() as u8,
        setpoint_count: description.setpoints.len() as u8,
        command_field_count: description.command_fields.len() as u8,
        parameter_count: parameters.len() as u8,
        ..Header::default()
    }
}
