//! The cycle of an actuator node on one piece of equipment. The loop's [`LoopState`] decides what it may write.
//!
//! A cycle reads the status, opens switches, writes the functions and closes switches, in that order. It tries every
//! point, so that a failure of one holds back neither another's value nor a trip.

use crate::configuration::EquipmentGroup;
use crate::connection::{Connection, Preemption};
use crate::function::{Function, OutputLost, Unconfirmed};
use crate::loop_state::{FAILURE_TIMEOUT, LocalControl, LoopState, compute_response_delay_max};
use crate::points::get_point;
use crate::position::{Contact, INDICATORS};
use crate::response_filter::ResponseFilter;
use crate::scheduler::{Cycle, Watchdog};
use crate::setpoints::{SetpointMapping, Target};
use crate::switch::Switch;
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The time after the node's start in which settings that the equipment does not show yet raise no alarm.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(6);
/// The cycles that a stopping node repeats while they fail.
const STOP_RETRY_COUNT: usize = 2;
/// The bounds of the wait after a failed cycle, until the loop holds the safe values.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(20);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(200);

pub struct Writer {
    group: Arc<EquipmentGroup>,
    state: Arc<Mutex<LoopState>>,
    table_index: usize,
    /// Each with its setpoint's index.
    functions: Vec<(usize, Function)>,
    switches: Vec<(usize, Switch)>,
    filter: ResponseFilter,
    /// By model id: the status that this cycle has read, unless it was discarded.
    status_models: BTreeMap<u16, Vec<u16>>,
    /// When this cycle began.
    was_opening_pending: bool,
    /// This cycle has not written a switch that must open, because another table's read was outstanding.
    has_deferred_opening: bool,
    /// The end of the first of the successive cycles that have failed to read or write.
    failed_since: Option<Instant>,
    started_at: Instant,
}

/// Returns whether model 802 shows local control. Only a value of 0 ends local control, which `was_local` indicates.
pub fn decode_local_control(model: &[u16], was_local: bool) -> Result<bool> {
    let is_implemented = |name| get_point(802, name).decode_integer(model).is_some();
    match get_point(802, "LocRemCtl").decode_integer(model) {
        Some(integer @ (0 | 1)) => Ok(integer == 1),
        Some(integer) => bail!("802.LocRemCtl is {integer}, expected 0 or 1"),
        // A battery whose controller is off has none of these.
        None if !was_local && ["State", "SoC", "V"].into_iter().any(is_implemented) => Ok(false),
        None => bail!("802.LocRemCtl has no value"),
    }
}

impl Writer {
    pub fn new(group: &Arc<EquipmentGroup>, state: &Arc<Mutex<LoopState>>) -> Self {
        let (mut functions, mut switches) = (Vec::new(), Vec::new());
        for SetpointMapping { setpoint_index, target } in group.setpoints.iter().cloned() {
            match target {
                Target::Function(function) => functions.push((setpoint_index, *function)),
                Target::Switch(switch) => switches.push((setpoint_index, switch)),
            }
        }
        Self {
            group: group.clone(),
            state: state.clone(),
            table_index: state.lock().add_table(&group.setpoints),
            functions,
            switches,
            filter: ResponseFilter::new(group.clone()),
            status_models: BTreeMap::new(),
            was_opening_pending: false,
            has_deferred_opening: false,
            failed_since: None,
            started_at: Instant::now(),
        }
    }

    /// Passes one model's local control and indicators to the loop.
    async fn read_status(&mut self, connection: &mut Connection, model_id: u16) -> Result<()> {
        let response = match self.group.uses_model(model_id) {
            true => Some(connection.read_model(model_id).await),
            false => connection.read_optional_model(model_id).await.transpose(),
        };
        let (state, mut result) = (&mut *self.state.lock(), Ok(()));
        let is_local = &mut state.tables[self.table_index].is_local;
        let Some(response) = response else {
            *is_local = is_local.or((model_id == 802).then_some(false));
            return Ok(());
        };
        let model = self.filter.filter_response(model_id, response)?;
        if model_id == 802 {
            result = decode_local_control(&model, *is_local == Some(true)).map(|value| *is_local = Some(value));
        }
        let can_disconnect = state.can_disconnect();
        for (_, name) in INDICATORS.into_iter().filter(|&(id, _)| id == model_id && can_disconnect) {
            let point = get_point(model_id, name);
            if name == "SetInvState"
                && !self.switches.iter().any(|(_, switch)| switch.point == point && switch.can_disconnect())
            {
                continue;
            }
            if let Some(contact) = Contact::decode_point(point, &model) {
                state.tracker.record_contact(self.table_index, point, contact, Instant::now());
            } else if state.tracker.has_indicator(self.table_index, point) {
                result = result.and(Err(anyhow::anyhow!("{point} has no valid value")));
            }
        }
        self.status_models.insert(model_id, model);
        result
    }

    /// Returns the result for the models that decide what may be written, and that for model 701. A failure of the latter
    /// only keeps the switches from closing.
    async fn read_equipment(&mut self, connection: &mut Connection) -> (Result<()>, Result<()>) {
        let (mut result, mut grid_result) = (connection.start_cycle().await, Ok(()));
        self.status_models.clear();
        self.has_deferred_opening = false;
        // This notes a request to open, so that the reads below count as later than it.
        self.was_opening_pending = self.state.lock().is_opening_pending();
        let (started_at, was_local) = (Instant::now(), self.state.lock().is_local());
        result = result.and(self.read_status(connection, 802).await);
        if self.group.uses_model(703) {
            result = result.and(self.read_status(connection, 703).await);
        }
        if self.state.lock().can_disconnect() {
            grid_result = self.read_status(connection, 701).await;
        }
        connection.restore_connection().await;
        let mut state = self.state.lock();
        state.tables[self.table_index].is_connected = connection.is_connected();
        if was_local || state.is_local() {
            state.restart_lockouts();
        }
        state.update_position(self.table_index, self.group.interval, started_at, result.is_ok() && grid_result.is_ok());
        (result, grid_result)
    }

    /// Writes the switches that their setpoints open if `is_opening`, and otherwise the others.
    async fn write_switches(&mut self, connection: &mut Connection, is_opening: bool) -> Result<()> {
        let mut result = Ok(());
        for (index, switch) in &mut self.switches {
            connection.restore_connection().await;
            let (point, table_index) = (switch.point, self.table_index);
            let model = self.status_models.get(&point.model_id).map(Vec::as_slice);
            result = result.and(model.map_or(Ok(()), |model| point.decode_value(model).map(|_| ())));
            let integer = {
                let mut state = self.state.lock();
                state.check_control()?;
                let setpoints = state.read_setpoints();
                if is_opening {
                    let integer = switch.find_opening_integer(model, setpoints.values[*index]);
                    self.has_deferred_opening |= integer.is_some() && !state.tracker.may_open();
                    integer.filter(|_| state.tracker.may_open())
                } else {
                    let may_close = setpoints.applied_period.is_some()
                        && state.is_ready_to_close()
                        && state.tracker.may_close(table_index, point);
                    model.and_then(|model| {
                        switch.find_other_integer(
                            model,
                            setpoints.values[*index],
                            state.tracker.get_position(),
                            may_close,
                        )
                    })
                }
            };
            let Some(integer) = integer else { continue };
            let was_connected = connection.is_connected();
            let written = connection.write_integer(point, integer.into()).await;
            let (tracker, now) = (&mut self.state.lock().tracker, Instant::now());
            // A write without a response may have taken effect. An exception never explains a disconnection.
            let may_be_applied = written.is_ok()
                || was_connected && !connection.is_connected()
                || !is_opening && connection.has_unknown_outcome();
            if switch.is_stuck() {
                // If it opens now, a person may have done that.
                tracker.lock_out();
            } else if is_opening && may_be_applied {
                tracker.record_opening_write(table_index, point, written.is_ok(), now);
            }
            if let Some(model) = model.filter(|_| !is_opening && switch.can_disconnect() && may_be_applied) {
                tracker.record_closing_write(table_index, point, now + switch.decode_closing_delay(model));
            }
            result = result.and(written);
        }
        result
    }

    async fn write_functions(&mut self, connection: &mut Connection) -> Result<()> {
        let (mut result, mut has_safe_values) = (Ok(()), true);
        let started_at = Instant::now();
        for (index, function) in &mut self.functions {
            // Nothing may wait between reading a setpoint and writing it. The function gets this read's result again.
            let model = connection.read_model(704).await.ok();
            let equipment_value = function.decode_active_value(model);
            if model.is_some_and(|model| function.is_enabled_power_limit(model)) {
                self.state.lock().record_enabled_power_limit(self.table_index);
            }
            connection.restore_connection().await;
            let value = {
                let mut state = self.state.lock();
                state.check_control()?;
                if !self.was_opening_pending && started_at.elapsed() > self.group.interval && state.is_opening_pending()
                {
                    // Model 704 is slow, and the next cycle begins at once with the switch.
                    return result;
                }
                state.update_safe_value(*index, function, equipment_value);
                state.tables[self.table_index].has_safe_values &= !state.is_following();
                state.is_following().then(|| state.read_setpoints().values[*index])
            };
            let written = match value {
                Some(value) => function.write_value(connection, value).await.map(|()| false),
                None => function.prepare_function(connection).await,
            };
            self.state.lock().publish_writable_range(self.table_index, *index, function);
            has_safe_values &= matches!(written, Ok(true));
            if written.as_ref().is_err_and(|error| error.is::<OutputLost>()) {
                self.state.lock().interrupt_feedback();
            }
            result = result.and(written.map(|_| ()));
        }
        let mut state = self.state.lock();
        state.tables[self.table_index].has_safe_values = has_safe_values;
        let is_disabled = self.functions.iter().any(|(_, function)| function.is_disabled_locally());
        let is_panel_action = self.functions.iter().any(|(_, function)| function.is_disabled_at_panel());
        if state.update_function_lockout(self.table_index, is_disabled, is_panel_action) {
            self.functions.iter_mut().for_each(|(_, function)| function.release_lockout());
        }
        result
    }

    async fn write_setpoints(&mut self, connection: &mut Connection) -> Result<()> {
        self.state.lock().check_control()?;
        // The first setpoints may have a trip that the node's previous process held.
        let has_setpoints = self.state.lock().read_setpoints().received_at.is_some();
        ensure!(
            has_setpoints || self.functions.is_empty(),
            Unconfirmed("the node has no setpoints yet, so nothing is written".into())
        );
        let opened = self.write_switches(connection, true).await;
        let written = self.write_functions(connection).await;
        opened.and(written).and(self.write_switches(connection, false).await)
    }

    /// Returns the results as [`Self::read_equipment`] does, the first with that of the writes.
    async fn update_equipment(&mut self, connection: &mut Connection) -> (Result<()>, Result<()>) {
        let started_at = Instant::now();
        let (result, grid_result) = self.read_equipment(connection).await;
        let result = result.and(self.write_setpoints(connection).await);
        self.failed_since = result.is_err().then(|| self.failed_since.unwrap_or_else(Instant::now));
        self.state.lock().update_state(
            self.table_index,
            result.is_ok(),
            self.group.interval + 2 * started_at.elapsed(),
        );
        (result, grid_result)
    }

    /// Finds what needs an operator, but is no reason to change the output.
    async fn check_equipment(&mut self, connection: &mut Connection) -> Result<()> {
        let mut result = Ok(());
        for (_, function) in &mut self.functions {
            result = result.and(function.check_delivery(connection).await);
        }
        let position = self.state.lock().tracker.get_position();
        self.switches.iter().try_for_each(|(_, switch)| switch.check_position(position)).and(result)
    }
}

impl Cycle for Writer {
    async fn run_cycle(&mut self, connection: &mut Connection) -> Result<()> {
        match self.update_equipment(connection).await {
            (Ok(()), grid_result) => self.check_equipment(connection).await.and(grid_result),
            (Err(error), _) if error.is::<Unconfirmed>() && self.started_at.elapsed() < PREPARATION_TIMEOUT => Ok(()),
            (error, _) => error,
        }
    }

    fn create_watchdog(&self) -> Option<Watchdog> {
        let (state, table_index) = (self.state.clone(), self.table_index);
        Some(Box::new(move || state.lock().check_progress(table_index)))
    }

    fn get_wakeup(&self) -> Arc<Notify> {
        self.state.lock().tables[self.table_index].wakeup.clone()
    }

    /// The delay shrinks towards [`FAILURE_TIMEOUT`], so that a shorter failure keeps the output. Then it doubles, so a
    /// lasting failure returns to the table's interval.
    fn find_retry_delay(&self) -> Option<Duration> {
        let duration = self.failed_since?.elapsed();
        let remainder = FAILURE_TIMEOUT.checked_sub(duration);
        Some(remainder.map_or(duration, |remainder| (remainder / 2).clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX)))
    }

    fn create_preemption(&self) -> Option<Preemption> {
        let (state, table_index) = (self.state.clone(), self.table_index);
        Some(Preemption {
            interval: self.group.interval,
            delay_max: compute_response_delay_max(self.group.interval),
            is_due: Box::new(move || state.lock().is_preemption_due(table_index)),
            // Without its indicators, the opening locks the loop out.
            is_model_required: |model_id| INDICATORS.iter().any(|&(id, _)| id == model_id),
        })
    }

    /// The engine's last setpoints are the safe ones.
    async fn finish_cycles(&mut self, connection: &mut Connection) -> Result<()> {
        let mut retries = 0..STOP_RETRY_COUNT;
        loop {
            connection.wait_for_retry().await;
            match self.update_equipment(connection).await.0 {
                Err(error) if !error.is::<LocalControl>() => ensure!(retries.next().is_some(), error),
                _ if self.state.lock().is_opening_pending() || self.has_deferred_opening => {
                    _ = tokio::time::timeout(self.group.interval, self.get_wakeup().notified()).await;
                }
                _ => return Ok(()),
            }
            connection.clear_backoffs();
        }
    }
}
