//! The calls in step processes that wait for their result.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use arrayvec::ArrayVec;
use zerocopy::IntoBytes;

use super::function::{Function, Values};
use super::pool::{SharedPool, execute_batch, is_host_failure};
use super::system::{lock_mutex, read_monotonic_time};
use super::zygote::ProcessFactory;
use crate::control_law::ControlLaw;
use crate::{Preemption, Step, StepContext, StepError, StepLimits, math};

/// For how long a function of a few values may run or block. A worker waits for it, once per distinct argument.
const QUERY_TIMEOUT: i64 = 4_000_000;
/// The host may have caused a crash or a timeout, so the function is called again for that argument: at once after a
/// first crash or stall of its process, and otherwise after this time, which doubles with each further failure.
const RETRY_DELAY_MIN: i64 = 100_000_000;
const RETRY_DELAY_MAX: i64 = 60_000_000_000;
/// Lets a simulated step compute a table on a branch that the warm-up has not reached.
const FIRST_HANG_TIMEOUT: i64 = 2_000_000_000;
/// Some times the loops of the largest shard.
const CACHE_ENTRY_COUNT: usize = 4096;

struct Query {
    function: Function,
    argument: Values,
    /// `None` if the call has failed.
    result: Option<Values>,
    /// `None` if the function has returned or panicked, which it would do again.
    retry: Option<Retry>,
}

#[derive(Clone, Copy)]
struct Retry {
    failed_at: i64,
    delay: i64,
}

/// The functions are pure, and a node asks about the same values in every period of an outage or a command.
#[derive(Default)]
struct ResultCache(Vec<Option<Query>>);

impl ResultCache {
    fn get_entry(&mut self, argument: &[f32]) -> &mut Option<Query> {
        self.0.resize_with(CACHE_ENTRY_COUNT, || None);
        &mut self.0[math::hash_bytes(argument.as_bytes()) as usize % CACHE_ENTRY_COUNT]
    }

    fn find_query(&mut self, function: Function, argument: &[f32]) -> Option<&Query> {
        let query = self.get_entry(argument).as_ref()?;
        (query.function == function && query.argument.as_bytes() == argument.as_bytes()).then_some(query)
    }

    fn find_result(&mut self, function: Function, argument: &[f32]) -> Option<Option<Values>> {
        let Query { result, retry, .. } = self.find_query(function, argument)?;
        retry.is_none_or(|retry| read_monotonic_time() < retry.failed_at + retry.delay).then(|| result.clone())
    }

    fn store_result(&mut self, function: Function, argument: Values, step: &Step) -> Option<Values> {
        let result = step.result.is_ok().then(|| step.setpoints.iter().copied().collect());
        let delay = match &step.result {
            Ok(()) | Err(StepError::Panic { .. } | StepError::NonFiniteSetpoint { .. }) => None,
            Err(error) if is_host_failure(error) => Some(0),
            Err(error) => {
                let previous = self.find_query(function, &argument).and_then(|query| query.retry);
                let first_delay = if *error == StepError::Timeout { RETRY_DELAY_MIN } else { 0 };
                Some(previous.map_or(first_delay, |retry| (2 * retry.delay).clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX)))
            }
        };
        let retry = delay.map(|delay| Retry { failed_at: read_monotonic_time(), delay });
        self.get_entry(&argument).insert(Query { function, argument, result, retry }).result.clone()
    }
}

/// The processes of one [`Program`](crate::Program), but those of a [`StepRunner`](crate::StepRunner).
pub struct Isolation {
    pub factory: Arc<ProcessFactory>,
    /// Forks processes without a warm-up, unless `factory` does.
    pub cold_factory: Option<Arc<ProcessFactory>>,
    /// For blocking calls. A caller takes one out, so there are as many as have been used at once.
    pools: Mutex<Vec<SharedPool>>,
    results: Mutex<ResultCache>,
    /// A blocking step has timed out, so later ones get no allowance for initialization.
    has_hung: AtomicBool,
}

/// By the length of the period, from which a step may derive a constant that stays in its process.
#[derive(Default)]
pub struct Isolations(Mutex<BTreeMap<i64, Arc<Isolation>>>);

impl Isolations {
    pub fn get_isolation(&self, law: &Arc<ControlLaw>, period_ns: i64) -> Arc<Isolation> {
        lock_mutex(&self.0)
            .entry(period_ns)
            .or_insert_with(|| Arc::new(Isolation::new(law.clone(), period_ns, true)))
            .clone()
    }
}

impl Isolation {
    pub fn new(law: Arc<ControlLaw>, period_ns: i64, warms_up: bool) -> Self {
        let cold_factory = warms_up.then(|| ProcessFactory::new(law.clone(), period_ns, false).into());
        Self { cold_factory, ..Self::with_factory(ProcessFactory::new(law, period_ns, warms_up).into()) }
    }

    /// Returns the isolation of processes that `factory` has yet to fork.
    pub fn with_factory(factory: Arc<ProcessFactory>) -> Self {
        let (pools, results, has_hung) = Default::default();
        Self { factory, cold_factory: None, pools, results, has_hung }
    }

    /// Returns the isolation of new processes in which no step has run.
    pub fn create_cold_isolation(&self) -> Self {
        Self::with_factory(self.cold_factory.as_ref().unwrap_or(&self.factory).clone())
    }

    /// Starts the processes for `count` concurrent calls, so that none of them waits for a fork.
    pub fn start_pools(&self, count: usize) -> io::Result<()> {
        while lock_mutex(&self.pools).len() < count {
            let pool = SharedPool::default();
            lock_mutex(&pool).start_first_process(&self.factory)?;
            lock_mutex(&self.pools).push(pool);
        }
        Ok(())
    }

    pub fn finish_calls(&self, function: Function, timeout: i64, steps: &mut [Step]) {
        let timeout = if self.has_hung.load(Relaxed) { timeout } else { timeout.max(FIRST_HANG_TIMEOUT) };
        self.finish_batch(function, timeout, steps);
        self.has_hung.fetch_or(steps.iter().any(|step| step.result == Err(StepError::Timeout)), Relaxed);
    }

    /// Like [`execute_batch`], but returns only when each step has finished or has used `timeout`.
    pub fn finish_batch(&self, function: Function, timeout: i64, steps: &mut [Step]) {
        let pool = lock_mutex(&self.pools).pop().unwrap_or_default();
        // The signal of a miss must not wait, and the declared safe values will do.
        lock_mutex(&pool).has_fallback = function == Function::SafeSetpoints && timeout == QUERY_TIMEOUT;
        let limits = StepLimits {
            time_slice: timeout / 16,
            batch_duration: i64::MAX,
            timeout,
            needs_durations: true,
            preemption: Preemption::Never,
        };
        execute_batch(&self.factory, (&pool, None), function, &limits, steps);
        for step in steps {
            while let Some(suspension) = step.suspension.take() {
                suspension.resume_step(step, limits.time_slice);
            }
        }
        lock_mutex(&pool).initializing = None;
        lock_mutex(&self.pools).push(pool);
    }

    /// Caches the result of `function` for each of `arguments`.
    pub fn prepare_queries<'a>(&self, function: Function, arguments: impl Iterator<Item = &'a [f32]>) {
        let is_new = |argument: &&[f32]| lock_mutex(&self.results).find_result(function, argument).is_none();
        let mut arguments = arguments.filter(is_new).peekable();
        while arguments.peek().is_some() {
            self.call_queries::<64>(function, arguments.by_ref());
        }
    }

    /// Replaces `values` with the result of `function`. Returns false if that fails.
    pub fn call_query(&self, function: Function, values: &mut [f32]) -> bool {
        let compute_result = || {
            let result = lock_mutex(&self.results).find_result(function, values);
            result.unwrap_or_else(|| self.call_queries::<1>(function, [&*values].into_iter()))
        };
        // No deadline depends on `is_latching_command`, but the expiry of a trip does.
        let result = compute_result().or_else(|| (function == Function::IsLatchingCommand).then(compute_result)?);
        result.map(|result| values.copy_from_slice(&result)).is_some()
    }

    /// Calls `function` for the next `COUNT` of `arguments`, caches the results, and returns the last.
    fn call_queries<'a, const COUNT: usize>(
        &self,
        function: Function,
        arguments: impl Iterator<Item = &'a [f32]>,
    ) -> Option<Values> {
        let arguments: ArrayVec<Values, COUNT> =
            arguments.take(COUNT).map(|argument| argument.iter().copied().collect()).collect();
        let (mut values, mut last_result) = (arguments.clone(), None);
        let create_step = |values| Step::new(StepContext::default(), Default::default(), &mut [], values);
        let mut steps: ArrayVec<Step, COUNT> = values.iter_mut().map(|values| create_step(values)).collect();
        self.finish_batch(function, QUERY_TIMEOUT, &mut steps);
        let mut results = lock_mutex(&self.results);
        for (argument, step) in arguments.into_iter().zip(steps) {
            last_result = results.store_result(function, argument, &step);
        }
        last_result
    }
}
