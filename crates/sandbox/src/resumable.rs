//! Calls that run on a stack of their own, a few microseconds at a time, and can move between threads.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use wasmtime::{Caller, Func, Store, Trap};

use crate::instance::FuelReserve;
use crate::{CallResult, Code, Instance, Snapshot};

/// A call pauses after this much fuel, which takes 5 to 20 microseconds. Its result does not depend on that.
const FUEL_SLICE: i64 = 1 << 16;

fn poll_once<F: Future + ?Sized>(future: Pin<&mut F>) -> Poll<F::Output> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

/// An instance for [`ResumableCall`].
pub struct ResumableInstance {
    /// Its memory can be used, but [`Instance::call_entry`] fails.
    pub instance: Instance,
    is_abandoned: Arc<AtomicBool>,
}

impl ResumableInstance {
    /// Like [`Instance::new`].
    pub fn new(code: &Code, snapshot: Arc<Snapshot>, heap_size: usize) -> io::Result<Self> {
        let (mut store, is_abandoned) =
            (Store::new(code.0.engine(), FuelReserve::default()), Arc::new(AtomicBool::new(false)));
        let flag = is_abandoned.clone();
        let refill = Func::wrap_async(&mut store, move |mut caller: Caller<FuelReserve>, (fuel,): (i64,)| {
            let (fuel, is_abandoned, mut has_paused) =
                (caller.data_mut().refill_fuel(fuel, FUEL_SLICE), flag.clone(), false);
            Box::new(poll_fn(move |_| match fuel.filter(|_| !is_abandoned.load(Relaxed)) {
                None => Poll::Ready(wasmtime::Result::Err(Trap::OutOfFuel.into())),
                Some(fuel) if std::mem::replace(&mut has_paused, true) => Poll::Ready(Ok(fuel)),
                Some(_) => Poll::Pending,
            }))
        });
        let Poll::Ready(instance) =
            poll_once(pin!(wasmtime::Instance::new_async(&mut store, &code.0, &[refill.into()])))
        else {
            unreachable!("a module without a start function cannot pause during its instantiation");
        };
        Ok(Self { instance: Instance::from_wasmtime(store, instance, snapshot, heap_size)?, is_abandoned })
    }

    /// Prepares a call of the entry function on the memory as it is.
    pub fn start_call(mut self, argument: u32, fuel_limit: u64) -> ResumableCall {
        let is_abandoned = self.is_abandoned.clone();
        is_abandoned.store(false, Relaxed);
        let future = Box::pin(async move {
            let instance = &mut self.instance;
            let fuel = instance.prepare_fuel(fuel_limit, FUEL_SLICE);
            let result = instance.run.call_async(&mut instance.store, (argument, fuel)).await;
            (instance.convert_result(result, fuel_limit), self)
        });
        ResumableCall { future, is_abandoned }
    }
}

/// An unfinished call, which holds its instance.
pub struct ResumableCall {
    future: Pin<Box<dyn Future<Output = (CallResult, ResumableInstance)> + Send>>,
    is_abandoned: Arc<AtomicBool>,
}

impl ResumableCall {
    /// Runs the call until it ends, or else returns it once `should_pause`, which is asked after each slice of fuel.
    pub fn continue_call(
        mut self,
        mut should_pause: impl FnMut() -> bool,
    ) -> Result<(CallResult, ResumableInstance), Self> {
        loop {
            match poll_once(self.future.as_mut()) {
                Poll::Ready(output) => return Ok(output),
                Poll::Pending if should_pause() => return Err(self),
                Poll::Pending => {}
            }
        }
    }

    /// Ends the call without a result, and returns its instance for reuse.
    pub fn abandon_call(self) -> ResumableInstance {
        self.is_abandoned.store(true, Relaxed);
        self.continue_call(|| false).ok().expect("it cannot pause").1
    }
}
