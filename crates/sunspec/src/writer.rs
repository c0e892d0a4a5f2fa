//! The cycle of an actuator node on one piece of equipment. The loop's [`LoopState`] decides what it may write.
//!
//! A cycle reads the status and the identity, writes the functions, opens switches and continues an `arm`, in that
//! order. It tries every point, so that a failure of one holds back neither another's value nor a trip.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::controls::{Controls, decode_local_control};
use crate::function_writer::FunctionWriter;
use crate::loop_state::{Arming, FAILURE_TIMEOUT, LoopState, RESPONSE_DELAY_MIN, State};
use crate::points::{Point, check_setting};
use crate::records::EquipmentRecord;
use crate::response_filter::{ResponseFilter, lacks_voltage};
use crate::saturation::OutputLost;
use crate::scheduler::{Cycle, STOP_TIMEOUT, URGENCY_INTERVAL, select_first};
use crate::switch::find_open_contact;
use crate::timer::Timer;
use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Heartbeats and the comparison of the identity need a cycle in each second.
const INTERVAL_MAX: Duration = Duration::from_secs(1);
/// After a failed cycle, so that a failure below [`FAILURE_TIMEOUT`] keeps the output.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(50);
/// Between two opening writes of a switch that stays closed.
const OPENING_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which the equipment must show an opening write.
const OPENING_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Writer {
    state: Arc<Mutex<LoopState>>,
    table_index: usize,
    /// Of its first function among the loop's.
    function_index: usize,
    interval: Duration,
    controls: Controls,
    /// The models that show local control come first.
    model_ids: Vec<u16>,
    /// Each point with the last value that could be read.
    local_control: Vec<(&'static Point, Option<bool>)>,
    filter: ResponseFilter,
    /// The end of the last reads, if they have all succeeded.
    read_at: Option<Instant>,
    /// The last opening write that the equipment has accepted.
    opened_at: Option<Instant>,
    /// Runs while a switch stays closed against the setpoint.
    opening_timer: Timer,
    failure_timer: Timer,
}

/// Returns `None` if `request` is late and the table has an urgent write. The caller must then abandon the request.
async fn await_unless_preempted<T>(
    request: impl Future<Output = T>,
    state: &Mutex<LoopState>,
    table_index: usize,
) -> Option<T> {
    let delay_max = state.lock().tables[table_index].response_delay_max;
    let preemption = async {
        sleep(delay_max).await;
        while !state.lock().has_urgent_write(table_index) {
            sleep(URGENCY_INTERVAL).await;
        }
        None
    };
    select_first(async { Some(request.await) }, preemption).await
}

fn abandon_request<T>(connection: &mut Connection) -> Result<T> {
    connection.transport.abandon_request();
    bail!("a late request was abandoned for a trip")
}

impl Writer {
    /// Returns a writer for each of `groups` that the loop needs, with the table's index in `groups`.
    pub fn create_writers(
        groups: &[Arc<EquipmentGroup>],
        records: &[&EquipmentRecord],
        state: &Arc<Mutex<LoopState>>,
    ) -> Result<Vec<(usize, Self)>> {
        let (mut writers, mut function_index) = (Vec::new(), 0);
        for (index, (group, record)) in groups.iter().zip(records).enumerate() {
            let mut model_ids = Vec::from_iter(record.list_status_models(group, state.lock().has_switch()));
            if model_ids.is_empty() && record.heartbeats.is_empty() {
                continue;
            }
            model_ids.sort_by_key(|&id| record.local_control.iter().all(|point| point.model_id != id));
            let table_index = state.lock().add_table(group, !record.local_control.is_empty());
            let writer = Self {
                state: state.clone(),
                table_index,
                function_index,
                interval: group.interval.min(INTERVAL_MAX),
                controls: Controls::new(group, record)?,
                model_ids,
                local_control: record.local_control.iter().map(|&point| (point, None)).collect(),
                filter: ResponseFilter::new(group.clone(), state.lock().limit_source.clone()),
                read_at: None,
                opened_at: None,
                opening_timer: Timer::default(),
                failure_timer: Timer::default(),
            };
            function_index += writer.controls.functions.len();
            writers.push((index, writer));
        }
        Ok(writers)
    }

    async fn read_model(&mut self, connection: &mut Connection, model_id: u16) -> Result<()> {
        connection.restore_connection().await;
        let response = await_unless_preempted(connection.read_model(model_id), &self.state, self.table_index).await;
        let response = response.unwrap_or_else(|| abandon_request(connection));
        // Local control begins with any response that shows it, and ends only with plausible ones.
        for (point, is_local) in self.local_control.iter_mut().filter(|(point, _)| point.model_id == model_id) {
            if response.as_ref().is_ok_and(|model| check_setting(model, (point, 1)).is_ok()) {
                *is_local = Some(true);
                self.state.lock().tables[self.table_index].is_local = Some(true);
            }
        }
        let model = self.filter.filter_response(model_id, response)?;
        let has_content = model_id != 704 || model[2..].iter().any(|&register| register != 0);
        // New equipment can have only zeros there, and so can a bridge that has lost its equipment.
        ensure!(has_content || self.state.lock().read_state() != State::Following, "all registers of model 704 are 0");
        self.controls.models.insert(model_id, model);
        Ok(())
    }

    fn update_local_control(&mut self) -> Result<()> {
        let mut result = Ok(());
        for (point, is_local) in &mut self.local_control {
            let value = self.controls.find_model(point.model_id).and_then(|model| decode_local_control(point, model));
            result = result.and(value.map(|value| *is_local = Some(value)));
        }
        let values = Vec::from_iter(self.local_control.iter().map(|&(_, is_local)| is_local));
        let is_known = values.contains(&Some(true)) || !values.contains(&None);
        self.state.lock().tables[self.table_index].is_local = is_known.then(|| values.contains(&Some(true)));
        result
    }

    /// Returns `false` if it has left out reads for an urgent write. Those of local control must be recent for that.
    async fn read_equipment(&mut self, connection: &mut Connection) -> Result<bool> {
        self.controls.models.clear();
        connection.transport.trip_time_reader.get_or_insert_with(|| {
            let state = self.state.clone();
            Arc::new(move || state.lock().read_opening_time())
        });
        let mut result = connection.start_cycle().await;
        let is_recent = self.read_at.is_some_and(|time| time.elapsed() <= self.interval + RESPONSE_DELAY_MIN);
        let (state, table_index) = (self.state.clone(), self.table_index);
        for model_id in self.model_ids.clone() {
            let response_time = connection.transport.get_response_time();
            state.lock().tables[table_index].response_delay_max = RESPONSE_DELAY_MIN + 2 * response_time;
            let may_skip = is_recent || self.local_control.iter().all(|(point, _)| point.model_id != model_id);
            // A slow read of the power would delay the opening by more than it can advance it.
            let is_too_slow = response_time > RESPONSE_DELAY_MIN / 2 && state.lock().is_opening_pending(table_index);
            if may_skip && (is_too_slow || state.lock().has_urgent_write(table_index)) {
                return result.map(|()| false);
            }
            result = result.and(self.read_model(connection, model_id).await);
        }
        if state.lock().has_urgent_write(table_index) {
            return result.map(|()| false);
        }
        // It comes last, so that it covers both the reads above and the writes of this cycle.
        let verification = await_unless_preempted(connection.verify_identity(), &state, table_index).await;
        if let Err(error) = verification.unwrap_or_else(|| abandon_request(connection)) {
            self.controls.models.clear();
            return result.and(Err(error));
        }
        result.and(self.update_local_control()).map(|()| true)
    }

    /// Fails if the models that were read do not permit power. It needs an operator, but is no failure of the cycle.
    fn check_armed(&self, state: &LoopState) -> Result<()> {
        let advise_arming = |error| anyhow!("{error}: run `quorumloop arm --loop {}`", state.name);
        for (writer, model) in self.controls.functions.iter().zip(self.controls.models.get(&704).into_iter().cycle()) {
            writer.decode_read_back(model)?;
            writer.check_armed(model).context("not armed").map_err(|error| advise_arming(format!("{error:#}")))?;
            writer.check_remainder(model)?;
        }
        for switch in &self.controls.switches {
            let Some(model) = self.controls.models.get(&switch.point.model_id) else { continue };
            switch.check_closed(model).map_err(|error| advise_arming(format!("not armed: {error}")))?;
        }
        let mut contacts = self.controls.models.values().filter_map(|model| find_open_contact(model));
        if let Some((point, integer)) = contacts.next().filter(|_| state.has_switch()) {
            bail!("the equipment is disconnected: {point} is {integer}");
        }
        state.latch.clone().map_or(Ok(()), |cause| Err(advise_arming(cause)))
    }

    /// Passes the result of the reads to the loop, and returns what needs an operator.
    fn update_status(&mut self, connection: &Connection, is_complete: bool) -> Result<()> {
        let (state, mut result) = (&mut *self.state.lock(), Ok(()));
        let (models, mut idle_flags) = (&self.controls.models, Vec::new());
        // In any other state, the power is not that of the setpoints.
        let is_following = state.read_state() == State::Following;
        for writer in &mut self.controls.functions {
            let measured = models.get(&701).and_then(|model| writer.decode_measurement(model));
            let is_idle =
                measured.is_some_and(|measured| (measured - writer.safe_value).abs() < writer.function.get_tolerance());
            idle_flags.extend(writer.function.measurement.map(|_| is_idle));
            let Some(model) = models.get(&704) else { continue };
            result = result.and(writer.predict_reversion(model));
            let mut latch = writer.check_panel_actions(model);
            if is_complete {
                latch = latch.and(writer.check_direction(measured.filter(|_| is_following)));
                result = result.and(writer.check_delivery(model, measured));
            }
            state.latch = state.latch.take().or(latch.err().map(|error| error.to_string()));
        }
        let armed = self.check_armed(state);
        let table = &mut state.tables[self.table_index];
        table.is_armed = armed.is_ok() && !connection.has_mismatch() && (is_complete || table.is_armed);
        table.has_safe_values = is_complete && self.controls.check_safe_values().is_ok();
        table.has_open_contactor = models.get(&802).is_some_and(|model| find_open_contact(model).is_some());
        table.lacks_voltage = models.get(&701).is_some_and(|model| lacks_voltage(model));
        table.opening.is_idle |= table.opening.zeroed_at.is_some() && idle_flags.iter().min() == Some(&true);
        state.update_state();
        match state.read_state() {
            State::Local => match self.local_control.iter().find(|(_, is_local)| *is_local == Some(true)) {
                Some((point, _)) => bail!("the equipment is in local control ({point} is 1), so nothing is written"),
                None => Ok(()),
            },
            State::Opening => result,
            _ => armed.and(result),
        }
    }

    async fn write_functions(&mut self, connection: &mut Connection) -> Result<()> {
        let (mut result, model) = (Ok(()), self.controls.models.get(&704).map(Vec::as_slice));
        let is_opening = self.state.lock().read_state() == State::Opening;
        if is_opening
            && !std::mem::replace(&mut self.state.lock().tables[self.table_index].opening.has_tried_zero, true)
        {
            connection.clear_backoffs();
        }
        for (index, writer) in (self.function_index..).zip(&mut self.controls.functions) {
            // Nothing may wait between reading a setpoint and writing it.
            connection.restore_connection().await;
            let (state, setpoint) = {
                let mut state = self.state.lock();
                writer.set_safe_value(state.compute_safe_value(&writer.function));
                let (current, setpoint) =
                    (state.read_state(), state.read_setpoints().values[writer.function.setpoint_index]);
                if let Some(period) = state.find_resumption_period().filter(|_| current == State::Following) {
                    writer.limit_step(setpoint, period + self.interval);
                }
                (current, setpoint)
            };
            let write = async {
                match state {
                    State::Local | State::Unverified => Ok(()),
                    State::Opening | State::Holding => writer.hold_safe_value(connection, setpoint, model).await,
                    State::Following => writer.follow_setpoint(connection, setpoint, model).await,
                }
            };
            let Some(written) = await_unless_preempted(write, &self.state, self.table_index).await else {
                return result.and(abandon_request(connection));
            };
            let mut state = self.state.lock();
            state.writable_ranges[index].store_range(&writer.writable_range);
            if written.as_ref().is_err_and(|error| error.is::<OutputLost>()) {
                state.stop_following();
            }
            result = result.and(written);
        }
        let opening = &mut self.state.lock().tables[self.table_index].opening;
        if is_opening && result.is_ok() && opening.zeroed_at.is_none() {
            (opening.zeroed_at, opening.has_tried_opening) = (Some(Instant::now()), false);
        }
        result
    }

    /// A switch whose model is unreadable counts as closed.
    async fn open_switches(&mut self, connection: &mut Connection) -> Result<()> {
        let (mut result, mut closed_point) = (Ok(()), None);
        let is_first = {
            let mut state = self.state.lock();
            let may_open = state.may_open() && state.tables[self.table_index].opening.has_tried_zero;
            may_open && !std::mem::replace(&mut state.tables[self.table_index].opening.has_tried_opening, true)
        };
        if is_first {
            connection.clear_backoffs();
        }
        let is_due = is_first || self.opened_at.is_none_or(|time| time.elapsed() >= OPENING_INTERVAL);
        for switch in &self.controls.switches {
            connection.restore_connection().await;
            let is_requested = {
                let mut state = self.state.lock();
                state.may_open()
                    && state.tables[self.table_index].opening.has_tried_opening
                    && switch.is_opened_by(&state.read_setpoints().values)
            };
            let has_state_model = connection.record.find_model(switch.get_state_model_id()).is_ok();
            if is_requested && !switch.is_open(&self.controls.models, has_state_model) {
                closed_point = Some(switch.point);
                if is_due {
                    result = result.and(connection.write_setting(switch.opening).await);
                    self.opened_at = result.is_ok().then(Instant::now);
                }
            }
        }
        {
            let opening = &mut self.state.lock().tables[self.table_index].opening;
            opening.has_opened |= opening.has_tried_opening && result.is_ok();
        }
        let is_stuck = self.opening_timer.update_condition(closed_point.is_some()).has_lasted(OPENING_TIMEOUT);
        let Some(point) = closed_point.filter(|_| is_stuck) else { return result };
        result.and(Err(anyhow!("the equipment is still connected {OPENING_TIMEOUT:?} after {point} was written")))
    }

    /// Keeps the revert timers from enabling disabled setpoints. Arming sets the revert flags before the enable flags.
    async fn prevent_enabling(&mut self, connection: &mut Connection) -> Result<()> {
        let Some(model) = self.controls.models.get(&704) else { return Ok(()) };
        for writer in &mut self.controls.functions {
            if self.state.lock().is_remote() && self.state.lock().get_arming_stage().is_none() {
                writer.prevent_enabling(connection, model).await?;
            }
        }
        Ok(())
    }

    /// Writes the missing settings of `stage` once, after complete reads that began in that stage.
    async fn continue_arming(&mut self, connection: &mut Connection, stage: (usize, Instant)) -> Result<()> {
        let (settings, differences): (Vec<_>, Vec<_>) = self.controls.list_arming_writes(stage.0)?.into_iter().unzip();
        let is_running =
            |state: &mut LoopState| state.get_arming_stage() == Some(stage) && state.check_arming().is_ok();
        {
            let state = &mut *self.state.lock();
            if !is_running(state) {
                return Ok(());
            }
            let may_write =
                state.read_state() == State::Holding && state.tables.iter().all(|table| table.has_safe_values);
            let progress = &mut state.tables[self.table_index].arming;
            let difference =
                differences.into_iter().next().map(|error| self.controls.check_safe_values().err().unwrap_or(error));
            progress.difference = Some(difference.map_or(Ok(()), |error| Err(error.to_string())));
            if !may_write || std::mem::replace(&mut progress.has_written, true) {
                return Ok(());
            }
        }
        for setting in settings {
            // After a lost connection, the reads may be outdated.
            connection.check_verification()?;
            if is_running(&mut self.state.lock()) {
                connection.write_arming_setting(setting).await?;
            }
        }
        Ok(())
    }

    /// Returns whether no write is left to do, since the revert timers have done it and no switch is yet to open.
    fn is_equipment_safe(&self) -> bool {
        let state = &mut *self.state.lock();
        let is_opening = state.read_state() == State::Opening && !self.controls.switches.is_empty();
        let is_switch_pending = is_opening && !state.tables[self.table_index].opening.has_opened;
        !is_switch_pending && self.controls.functions.iter().all(FunctionWriter::has_reverted)
    }

    /// Returns the result of the writes, and that of the rest.
    async fn update_equipment(&mut self, connection: &mut Connection) -> (Result<()>, Result<()>) {
        let (started_at, stage) = (Instant::now(), self.state.lock().get_arming_stage());
        let read = self.read_equipment(connection).await;
        let is_complete = matches!(read, Ok(true));
        self.read_at = if is_complete { Some(Instant::now()) } else { self.read_at.filter(|_| read.is_ok()) };
        let status = self.update_status(connection, is_complete);
        let written = self.write_functions(connection).await.and(self.open_switches(connection).await);
        let mut arming = Ok(());
        if let Some(stage) = stage.filter(|_| is_complete && written.is_ok()) {
            arming = self.continue_arming(connection, stage).await;
        }
        let mut maintenance = Ok(());
        if self.state.lock().is_remote() && !self.state.lock().has_urgent_write(self.table_index) {
            let (state, table_index) = (self.state.clone(), self.table_index);
            let write = async {
                // A cycle that began during `arm` may have read the flags before its writes.
                let result = if stage.is_none() { self.prevent_enabling(connection).await } else { Ok(()) };
                result.and(self.controls.write_heartbeats(connection).await)
            };
            maintenance =
                await_unless_preempted(write, &state, table_index).await.unwrap_or_else(|| abandon_request(connection));
        }
        let (state, failure) = (&mut *self.state.lock(), read.as_ref().err().or(written.as_ref().err()));
        if stage.is_some() && state.get_arming_stage() == stage {
            match (arming, failure) {
                (Err(error), _) => state.arming = Arming::Finished(Err(format!("{error:#}"))),
                (_, Some(error)) => state.tables[self.table_index].arming.difference = Some(Err(format!("{error:#}"))),
                _ => {}
            }
        }
        self.failure_timer.update_condition(failure.is_some());
        state.record_cycle(self.table_index, failure.is_none(), self.interval + 2 * started_at.elapsed());
        (written, read.and(status).and(maintenance))
    }
}

impl Cycle for Writer {
    async fn run_cycle(&mut self, connection: &mut Connection) -> Result<()> {
        let (written, result) = self.update_equipment(connection).await;
        result.and(written)
    }

    fn get_interval(&self) -> Duration {
        let state = &mut *self.state.lock();
        let is_awaited = state.is_opening_pending(self.table_index) || state.get_arming_stage().is_some();
        let is_retrying =
            self.failure_timer.has_lasted(Duration::ZERO) && !self.failure_timer.has_lasted(FAILURE_TIMEOUT);
        self.interval.min(if is_awaited || is_retrying { RETRY_DELAY_MAX } else { INTERVAL_MAX })
    }

    fn is_urgent(&self) -> bool {
        self.state.lock().has_urgent_write(self.table_index)
    }

    /// The engine's last setpoints are the safe ones.
    async fn finish_cycles(&mut self, connection: &mut Connection) -> Result<()> {
        self.state.lock().arming = Arming::Finished(Err("the actuator node has stopped".into()));
        let deadline = Instant::now() + STOP_TIMEOUT;
        connection.clear_backoffs();
        loop {
            connection.transport.wait_for_retry().await;
            let (written, result) = self.update_equipment(connection).await;
            let state = self.state.lock().read_state();
            // A safe value other than 0 needs the scale factor.
            let needs_read =
                state == State::Unverified || self.controls.functions.iter().any(|writer| writer.safe_value != 0.0);
            match if needs_read && self.read_at.is_none() { written.and(result) } else { written } {
                // Waiting for unreachable equipment that is safe would only delay the restart of the other loops.
                Err(error) if self.is_equipment_safe() || deadline <= Instant::now() => return Err(error),
                Err(_) => sleep(RETRY_DELAY_MAX).await,
                Ok(()) if self.state.lock().is_opening_pending(self.table_index) => sleep(URGENCY_INTERVAL).await,
                Ok(()) => return Ok(()),
            }
        }
    }
}
