//! A module's code with one snapshot, and the unused instances of those.

use std::io;
use std::sync::{Arc, Mutex};

use quorumloop_sandbox::{Code, Instance, ResumableInstance, Snapshot};

use super::STEP_HEAP_SIZE;
use super::exchange::{ExchangeLayout, INSTANCE_ERROR};
use crate::StepError;
use crate::isolation::lock_mutex;

pub struct Image {
    pub code: Code,
    pub snapshot: Arc<Snapshot>,
    pub layout: ExchangeLayout,
    /// A caller takes one out, so there are as many as have been used at once.
    instances: Mutex<Vec<Instance>>,
}

impl Image {
    pub fn new(code: Code, snapshot: Snapshot, layout: ExchangeLayout) -> Self {
        Self { code, snapshot: snapshot.into(), layout, instances: Mutex::default() }
    }

    pub fn create_instance(&self) -> io::Result<Instance> {
        Instance::new(&self.code, self.snapshot.clone(), STEP_HEAP_SIZE)
    }

    pub fn create_resumable_instance(&self) -> io::Result<ResumableInstance> {
        ResumableInstance::new(&self.code, self.snapshot.clone(), STEP_HEAP_SIZE)
    }

    /// Adds unused instances until there are `instance_count`. A worker would need a large part of a period for one.
    pub fn reserve_instances(&self, instance_count: usize, warm_up: impl Fn(&mut Instance)) -> io::Result<()> {
        let missing_count = instance_count.saturating_sub(lock_mutex(&self.instances).len());
        for _ in 0..missing_count {
            let mut instance = self.create_instance()?;
            warm_up(&mut instance);
            instance.restore_snapshot();
            lock_mutex(&self.instances).push(instance);
        }
        Ok(())
    }

    /// Lends `function` an instance in the state of the snapshot.
    #[inline]
    pub fn use_instance<T>(
        &self,
        function: impl FnOnce(&mut Instance) -> Result<T, StepError>,
    ) -> Result<T, StepError> {
        let instance = lock_mutex(&self.instances).pop();
        let mut instance = instance.map_or_else(|| self.create_instance(), Ok).map_err(|_| INSTANCE_ERROR)?;
        instance.restore_snapshot();
        let result = function(&mut instance);
        lock_mutex(&self.instances).push(instance);
        result
    }
}
