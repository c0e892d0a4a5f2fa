//! One memory for a module's calls, and its return to the snapshot.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use wasmtime::{Caller, Func, Memory, Store, Trap, TypedFunc};

use crate::layout::{
    CARD_SHIFT, CARDS_OFFSET, CONTROL_EXPORT, CONTROL_MEMORY_SIZE, DEPTH_FLAG_OFFSET, GLOBALS_OFFSET, MARK_REACH,
    MEMORY_EXPORT, MEMORY_SIZE_MAX, RUN_EXPORT, STORE_OVERHANG, WASM_PAGE_SIZE,
};
use crate::{Code, Snapshot};

/// The cards that one test finds unmarked.
const CARD_GROUP_SIZE: usize = 64;

/// Why a call has not returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The call needs more than its fuel limit.
    #[error("exhausted fuel")]
    OutOfFuel,
    /// The module executed `unreachable`, which is what `abort` and a panic compile to.
    #[error("a call of abort")]
    Unreachable,
    /// Any other trap that every host gives alike.
    #[error("{0}")]
    Trap(&'static str),
    /// The machine's stack overflowed below the limit on the call depth. Another host may finish the call.
    #[error("an overflow of the host's stack")]
    HostStackOverflow,
}

/// A call that has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Return {
    /// The result of the entry function.
    pub value: u32,
    /// The fuel that the call has used.
    pub fuel: u64,
}

/// How a call has ended.
pub type CallResult = Result<Return, CallError>;

/// The fuel of the running call that the module does not hold.
#[derive(Default)]
pub(crate) struct FuelReserve(i64);

impl FuelReserve {
    /// Takes the module's `fuel`, and returns its new count of at most `amount_max`, or `None` if the total is negative.
    pub fn refill_fuel(&mut self, fuel: i64, amount_max: i64) -> Option<i64> {
        let total = Some(self.0 + fuel).filter(|&total| total >= 0)?;
        self.0 = total - total.min(amount_max);
        Some(total.min(amount_max))
    }
}

/// An instance whose calls block the calling thread. It reserves 8 GiB of address space, so that no access needs a bounds check.
pub struct Instance {
    pub(crate) store: Store<FuelReserve>,
    pub(crate) run: TypedFunc<(u32, i64), (u32, i64)>,
    memory: Memory,
    control: Memory,
    snapshot: Arc<Snapshot>,
}

impl Instance {
    /// Returns an instance in the state of `snapshot`, whose memory can grow by `heap_size` bytes up to [`MEMORY_SIZE_MAX`].
    /// The result of a call can depend on `heap_size`.
    pub fn new(code: &Code, snapshot: Arc<Snapshot>, heap_size: usize) -> io::Result<Self> {
        let mut store = Store::new(code.0.engine(), FuelReserve::default());
        // A blocking call gets all its fuel at the start.
        let refill = Func::wrap(&mut store, |_: Caller<FuelReserve>, _: i64| {
            wasmtime::Result::<i64>::Err(Trap::OutOfFuel.into())
        });
        let instance = wasmtime::Instance::new(&mut store, &code.0, &[refill.into()]);
        Self::from_wasmtime(store, instance, snapshot, heap_size)
    }

    pub(crate) fn from_wasmtime(
        mut store: Store<FuelReserve>,
        instance: wasmtime::Result<wasmtime::Instance>,
        snapshot: Arc<Snapshot>,
        heap_size: usize,
    ) -> io::Result<Self> {
        let convert_error = |error| io::Error::other(format!("cannot instantiate the module: {error:#}"));
        let instance = instance.map_err(convert_error)?;
        let run = instance.get_typed_func(&mut store, RUN_EXPORT).map_err(convert_error)?;
        let [memory, control] = [MEMORY_EXPORT, CONTROL_EXPORT]
            .map(|name| instance.get_memory(&mut store, name).expect("the rewriter exports it"));
        let page_count = (snapshot.memory.len() + heap_size).min(MEMORY_SIZE_MAX) / WASM_PAGE_SIZE;
        memory.grow(&mut store, page_count as u64).map_err(convert_error)?;
        for (address, block) in snapshot.list_blocks() {
            memory.data_mut(&mut store)[address..][..block.len()].copy_from_slice(block);
        }
        let mut instance = Self { store, run, memory, control, snapshot };
        instance.restore_snapshot();
        Ok(instance)
    }

    /// Returns the module's memory, with its unused heap.
    #[inline]
    pub fn get_memory(&self) -> &[u8] {
        self.memory.data(&self.store)
    }

    /// Returns the module's memory and the control memory.
    #[inline]
    #[expect(unsafe_code, reason = "Wasmtime lends only one memory of a store at a time")]
    fn split_memories(&mut self) -> (&mut [u8], &mut [u8], &Snapshot) {
        // SAFETY: the control memory has this size, overlaps no other, and cannot be used while `self` is borrowed.
        let control =
            unsafe { std::slice::from_raw_parts_mut(self.control.data_ptr(&self.store), CONTROL_MEMORY_SIZE) };
        (self.memory.data_mut(&mut self.store), control, &self.snapshot)
    }

    /// Returns `addresses` of the memory for writing, until the next restoration. Panics if they are out of bounds.
    #[inline]
    pub fn borrow_memory(&mut self, addresses: Range<usize>) -> &mut [u8] {
        let (memory, control, _) = self.split_memories();
        let bytes = &mut memory[addresses.clone()];
        control[CARDS_OFFSET..][addresses.start >> CARD_SHIFT..=addresses.end >> CARD_SHIFT].fill(1);
        bytes
    }

    /// Undoes all earlier calls and writes, whether those calls have returned, trapped or been abandoned.
    #[inline]
    pub fn restore_snapshot(&mut self) {
        let (memory, control, snapshot) = self.split_memories();
        control[GLOBALS_OFFSET..][..snapshot.globals.len()].copy_from_slice(&snapshot.globals);
        // A bulk operation can mark up to 2 cards beyond the memory.
        let cards = &mut control[CARDS_OFFSET..][..(memory.len() >> CARD_SHIFT) + CARD_GROUP_SIZE];
        for (group_index, group) in cards.as_chunks_mut::<CARD_GROUP_SIZE>().0.iter_mut().enumerate() {
            if group.as_chunks().0.iter().fold(0, |marks, &word| marks | u128::from_ne_bytes(word)) == 0 {
                continue;
            }
            for (word_index, word) in group.as_chunks_mut().0.iter_mut().enumerate() {
                let marks = u64::from_le_bytes(std::mem::take(word));
                if marks != 0 {
                    // One copy covers the first to the last marked card of these 8.
                    let first_card = group_index * CARD_GROUP_SIZE + word_index * word.len();
                    let start = (first_card + marks.trailing_zeros() as usize / 8) << CARD_SHIFT;
                    let end = (first_card + word.len() - marks.leading_zeros() as usize / 8) << CARD_SHIFT;
                    restore_range(
                        memory,
                        &snapshot.memory,
                        start.saturating_sub(MARK_REACH)..end + MARK_REACH + STORE_OVERHANG,
                    );
                }
            }
        }
    }

    /// Returns the present state. The last call must have returned.
    pub fn take_snapshot(&self) -> Snapshot {
        let globals = &self.control.data(&self.store)[GLOBALS_OFFSET..][..self.snapshot.globals.len()];
        let page_count = u32::from_le_bytes(*globals.first_chunk().expect("the first slot is the page count"));
        Snapshot::new(globals, &self.get_memory()[..page_count as usize * WASM_PAGE_SIZE])
    }

    /// Calls the entry function on the memory as it is. It allocates only if the call fails.
    #[inline]
    pub fn call_entry(&mut self, argument: u32, fuel_limit: u64) -> CallResult {
        let fuel = self.prepare_fuel(fuel_limit, i64::MAX);
        let result = self.run.call(&mut self.store, (argument, fuel));
        self.convert_result(result, fuel_limit)
    }

    /// Returns the fuel with which the module starts.
    #[inline]
    pub(crate) fn prepare_fuel(&mut self, fuel_limit: u64, amount_max: i64) -> i64 {
        let fuel_limit = i64::try_from(fuel_limit).expect("fuel_limit is below 2^63");
        *self.store.data_mut() = FuelReserve(fuel_limit - fuel_limit.min(amount_max));
        fuel_limit.min(amount_max)
    }

    #[inline]
    pub(crate) fn convert_result(&mut self, result: wasmtime::Result<(u32, i64)>, fuel_limit: u64) -> CallResult {
        let (value, fuel) = result.map_err(|error| self.convert_trap(&error))?;
        let remaining_fuel = u64::try_from(self.store.data().0 + fuel).map_err(|_| CallError::OutOfFuel)?;
        Ok(Return { value, fuel: fuel_limit - remaining_fuel })
    }

    #[cold]
    fn convert_trap(&mut self, error: &wasmtime::Error) -> CallError {
        // On some processors, a store that crosses the end of the memory writes its first bytes before it traps.
        let memory_size = self.get_memory().len();
        self.borrow_memory(memory_size.saturating_sub(STORE_OVERHANG)..memory_size);
        if std::mem::take(&mut self.split_memories().1[DEPTH_FLAG_OFFSET]) != 0 {
            return CallError::Trap("too deep a recursion");
        }
        match error.downcast_ref() {
            Some(Trap::OutOfFuel) => CallError::OutOfFuel,
            Some(Trap::UnreachableCodeReached) => CallError::Unreachable,
            Some(Trap::MemoryOutOfBounds) => {
                CallError::Trap("an access outside its memory, or an overflow of its stack")
            }
            Some(Trap::IntegerDivisionByZero) => CallError::Trap("an integer division by zero"),
            Some(Trap::IntegerOverflow | Trap::BadConversionToInteger) => CallError::Trap("an integer overflow"),
            Some(Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature) => {
                CallError::Trap("a call through an invalid function pointer")
            }
            // The only other errors are the lack of a stack, and its overflow.
            _ => CallError::HostStackOverflow,
        }
    }
}

/// The heap beyond `snapshot` is zeros. `addresses` may exceed `memory`.
#[inline]
fn restore_range(memory: &mut [u8], snapshot: &[u8], addresses: Range<usize>) {
    let (start, end) = (addresses.start.min(memory.len()), addresses.end.min(memory.len()));
    let original = &snapshot[start.min(snapshot.len())..end.min(snapshot.len())];
    let (data, heap) = memory[start..end].split_at_mut(original.len());
    data.copy_from_slice(original);
    heap.fill(0);
}
