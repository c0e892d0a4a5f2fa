//! What the writers of one loop share: local control, the position of the switches, and the feedback.
//!
//! A loop either *follows* the agreed setpoints or *holds* the safe ones. It starts by holding, and follows once all its
//! equipment is prepared and connected. It holds again when any is disconnected or in local control, or after
//! [`FAILURE_TIMEOUT`] of errors. While the equipment does not have the agreed setpoints, the loop gets no feedback, and
//! each such interruption is long enough to make the controller ramp up from 0.

use crate::actuator::{GatewayActuator, Setpoints, WritableRange};
use crate::commands::{AppliedPeriod, CommandMonitor, Lockout};
use crate::function::{Function, Unconfirmed};
use crate::position::{Position, PositionTracker, SwitchRequest};
use crate::setpoints::{SetpointMapping, Target};
use crate::switch::Switch;
use crate::timer::Timer;
use anyhow::{Result, ensure};
use quorumloop_controller::Program;
use quorumloop_wire::{LoopId, Time};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;
use triple_buffer::Output;

/// Shorter errors leave the output as it is. The shortest revert timer is 2 s.
pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time without feedback, beyond [`INTERRUPTION_PERIODS`]. The reference inverter takes feedback as stale after
/// 100 ms, and restarts its ramp 1 s later.
const INTERRUPTION_MIN: Duration = Duration::from_millis(1150);
/// The sensor node repeats the last feedback for 4 periods, and a controller accepts a reading for 2 more. Each end of
/// the interruption can cost another.
const INTERRUPTION_PERIODS: u32 = 8;
/// The engine calls a device once per period. After this many periods and [`AGE_LIMIT_MIN`], its workers have stopped.
const AGE_LIMIT_PERIODS: u32 = 3;
const AGE_LIMIT_MIN: Duration = Duration::from_millis(100);
/// A trip waits this many intervals for a late response.
const RESPONSE_DELAY_INTERVALS: u32 = 4;
/// It waits at least this long, which covers one TCP retransmission.
const RESPONSE_DELAY_MIN: Duration = Duration::from_millis(250);

/// Returns [`Preemption::delay_max`](crate::connection::Preemption::delay_max) for a table with this `interval`.
pub fn compute_response_delay_max(interval: Duration) -> Duration {
    RESPONSE_DELAY_MIN.max(RESPONSE_DELAY_INTERVALS * interval)
}

/// Returns how long a switch that must open waits for the reads of the other tables. In that time, one with the same
/// `interval` preempts a late read and repeats it.
fn compute_opening_delay_max(interval: Duration) -> Duration {
    compute_response_delay_max(interval) + 2 * interval
}

#[derive(Debug, thiserror::Error)]
#[error("the equipment is in local control (802.LocRemCtl is 1), so nothing is written")]
pub struct LocalControl;

/// What the writer of one table last found.
#[derive(Default)]
pub struct TableStatus {
    /// The last value of `802.LocRemCtl` that could be read. It is `false` for equipment that has no such point.
    pub is_local: Option<bool>,
    /// Its functions are prepared, and their read-back is the safe value.
    pub has_safe_values: bool,
    /// It had a connection after its last reads.
    pub is_connected: bool,
    /// Starts its next cycle at once.
    pub wakeup: Arc<Notify>,
    /// Of its mappings among the loop's.
    mapping_indexes: Range<usize>,
    /// When it last began to read its indicators, and whether that succeeded.
    last_read: Option<(Instant, bool)>,
    was_ever_readable: bool,
    /// It lasts while one of its functions is disabled at the equipment's panel.
    function_lockout: Option<Lockout>,
    /// It starts at the last read of an enabled power limit, and becomes `function_lockout` if a restart of the equipment
    /// may have disabled that. A limit that was dispatched during the restart is thus enabled, which raises no power.
    power_limit_lockout: Option<Lockout>,
    is_success: bool,
    failure_timer: Timer,
    /// For its next successful cycle.
    success_deadline: Option<Instant>,
}

pub struct LoopState {
    loop_id: LoopId,
    /// Those of all tables.
    mappings: Vec<SetpointMapping>,
    /// One per mapping. The feedback is clamped to them.
    writable_ranges: Arc<[WritableRange]>,
    pub tables: Vec<TableStatus>,
    pub tracker: PositionTracker,
    program: Program,
    commands: CommandMonitor,
    period: Duration,
    setpoints: Output<Setpoints>,
    /// Some of them were agreed ones.
    has_applied: bool,
    /// [`Self::check_control`] has succeeded after a read.
    has_had_control: bool,
    /// When the setpoints were first seen to open a switch, while they do.
    opening_requested_at: Option<Instant>,
    /// After the last reads, the setpoints have opened a switch and the position has permitted that.
    was_opening_due: bool,
    is_following: bool,
    /// The equipment has the agreed setpoints, because it follows them or because they are safe.
    is_confirmed: Arc<AtomicBool>,
    /// When the feedback last ended.
    interrupted_at: Instant,
}

impl LoopState {
    pub fn new(
        actuator: &mut GatewayActuator,
        loop_id: LoopId,
        program: &Program,
        commands: &CommandMonitor,
        period: Duration,
    ) -> Self {
        let (setpoints, is_confirmed) = actuator.add_outlet(program.get_default_setpoints());
        Self {
            loop_id,
            mappings: Vec::new(),
            writable_ranges: actuator.writable_ranges.clone(),
            tables: Vec::new(),
            tracker: PositionTracker::default(),
            program: program.clone(),
            commands: commands.clone(),
            period,
            setpoints,
            has_applied: false,
            has_had_control: false,
            opening_requested_at: None,
            was_opening_due: false,
            is_following: false,
            is_confirmed,
            interrupted_at: Instant::now(),
        }
    }

    /// Returns the table's index. The tables must have the mappings of the loop's [`GatewayActuator`], in the same order.
    pub fn add_table(&mut self, mappings: &[SetpointMapping]) -> usize {
        let mapping_indexes = self.mappings.len()..self.mappings.len() + mappings.len();
        self.mappings.extend_from_slice(mappings);
        self.tables.push(TableStatus { mapping_indexes, ..TableStatus::default() });
        self.tables.len() - 1
    }

    fn has_switch(&self, values: &[f32], is_match: fn(&Switch, f32) -> bool) -> bool {
        self.mappings.iter().any(|SetpointMapping { setpoint_index, target }| {
            matches!(target, Target::Switch(switch) if is_match(switch, values[*setpoint_index]))
        })
    }

    /// Returns the latest setpoints, or the safe ones if those are old.
    pub fn read_setpoints(&mut self) -> Setpoints {
        self.setpoints.update();
        let (latest, age_limit) =
            (self.setpoints.output_buffer_mut(), AGE_LIMIT_MIN.max(AGE_LIMIT_PERIODS * self.period));
        if latest.received_at.is_some_and(|received_at| received_at.elapsed() > age_limit) {
            self.program.write_final_safe_setpoints(&mut latest.values);
            latest.applied_period = None;
        }
        let setpoints = latest.clone();
        let is_opening = self.has_switch(&setpoints.values, Switch::is_opening_setpoint);
        if is_opening && self.opening_requested_at.is_none() {
            self.tables.iter().for_each(|table| table.wakeup.notify_one());
        }
        self.has_applied |= setpoints.applied_period.is_some();
        self.opening_requested_at = is_opening.then(|| self.opening_requested_at.unwrap_or_else(Instant::now));
        setpoints
    }

    /// Returns what the controller would hold if the next period were missed. Until the first application, the
    /// `equipment_value` counts if its magnitude is lower, because it may be a trip from before a crash.
    fn compute_held_value(&mut self, setpoint_index: usize, equipment_value: f32) -> f32 {
        let mut values = self.read_setpoints().values;
        if !self.has_applied && equipment_value.abs() < values[setpoint_index].abs() {
            values[setpoint_index] = equipment_value;
        }
        self.program.write_safe_setpoints(&mut values);
        values[setpoint_index]
    }

    /// Limits the feedback of a setpoint to what the table's `function` writes.
    pub fn publish_writable_range(&self, table_index: usize, setpoint_index: usize, function: &Function) {
        let indexes = self.tables[table_index].mapping_indexes.clone();
        for index in indexes.filter(|&index| self.mappings[index].setpoint_index == setpoint_index) {
            self.writable_ranges[index].store_range(function.get_writable_range());
        }
    }

    /// Calls [`Function::update_safe_value`] on a writer's `function` and on this state's copy.
    pub fn update_safe_value(&mut self, setpoint_index: usize, function: &mut Function, equipment_value: f32) {
        let mut held_value = None;
        function.update_safe_value(|| *held_value.insert(self.compute_held_value(setpoint_index, equipment_value)));
        for mapping in self.mappings.iter_mut().filter(|mapping| mapping.setpoint_index == setpoint_index) {
            if let (Target::Function(copy), Some(value)) = (&mut mapping.target, held_value) {
                copy.update_safe_value(|| value);
            }
        }
    }

    fn find_applied_period(&self, setpoints: &Setpoints) -> Option<AppliedPeriod> {
        let (period, applied_at) = setpoints.applied_period.zip(setpoints.received_at)?;
        Some(AppliedPeriod { period, applied_at, deadline: (period + 1) * self.period.as_nanos() as Time })
    }

    pub fn is_following(&self) -> bool {
        self.is_following && self.is_closed()
    }

    pub fn is_local(&self) -> bool {
        self.tables.iter().any(|table| table.is_local == Some(true))
    }

    /// Fails unless the gateway may write to the loop's equipment.
    pub fn check_control(&self) -> Result<()> {
        ensure!(!self.is_local(), LocalControl);
        let is_known = self.tables.iter().all(|table| table.is_local.is_some());
        let message = "802.LocRemCtl has not been read from all the loop's equipment, so nothing is written";
        ensure!(is_known, Unconfirmed(message.into()));
        Ok(())
    }

    fn is_closed(&self) -> bool {
        self.tracker.get_position() == Position::Closed && self.tables.iter().all(|table| table.was_ever_readable)
    }

    fn is_readable(&self) -> bool {
        self.tables.iter().all(|table| matches!(table.last_read, Some((_, true))))
    }

    /// Without a switch, the gateway neither disconnects nor reconnects, and ignores the indicators.
    pub fn can_disconnect(&self) -> bool {
        self.mappings.iter().any(SetpointMapping::can_disconnect)
    }

    fn has_disconnecting_switch(&self, table: &TableStatus) -> bool {
        self.mappings[table.mapping_indexes.clone()].iter().any(SetpointMapping::can_disconnect)
    }

    fn wake_other_tables(&self, table_index: usize) {
        let other_tables = self.tables.iter().enumerate().filter(|&(index, _)| index != table_index);
        other_tables.for_each(|(_, table)| table.wakeup.notify_one());
    }

    /// Takes the result of the reads that a table with this `interval` began at `started_at`.
    pub fn update_position(&mut self, table_index: usize, interval: Duration, started_at: Instant, is_success: bool) {
        let table = &mut self.tables[table_index];
        table.last_read = Some((started_at, is_success));
        table.was_ever_readable |= is_success;
        if self.check_control().is_err() {
            self.tables.iter_mut().for_each(|table| table.has_safe_values = false);
            return self.interrupt_feedback();
        }
        if !std::mem::replace(&mut self.has_had_control, true) {
            // The cycles of the tables that were read earlier have failed, and their intervals may be long.
            self.wake_other_tables(table_index);
        }
        let (setpoints, is_readable) = (self.read_setpoints(), self.is_readable());
        let applied_period = self.find_applied_period(&setpoints);
        let oldest_read = self.tables.iter().map(|table| Some(table.last_read?.0)).min().flatten();
        let can_open = |table: &TableStatus| table.is_connected && self.has_disconnecting_switch(table);
        let has_switch = can_open(&self.tables[table_index]);
        let request = match self.opening_requested_at {
            // No switch can be written, and the next connection reads the indicators first.
            Some(_) if !self.tables.iter().any(can_open) => SwitchRequest::OpenAfterRead,
            Some(requested_at) if !is_readable || oldest_read >= Some(requested_at) => {
                SwitchRequest::Open { is_observed: is_readable }
            }
            Some(requested_at) if has_switch && started_at >= requested_at + compute_opening_delay_max(interval) => {
                SwitchRequest::Open { is_observed: false }
            }
            Some(_) => SwitchRequest::OpenAfterRead,
            None if self.has_switch(&setpoints.values, Switch::is_closing_setpoint) => SwitchRequest::Close,
            None => SwitchRequest::None,
        };
        let find_command = || self.commands.find_command(self.loop_id);
        self.tracker.update_position(request, is_readable, applied_period, find_command, Instant::now());
        let is_opening_due = self.opening_requested_at.is_some() && self.tracker.may_open();
        if !std::mem::replace(&mut self.was_opening_due, is_opening_due) && is_opening_due {
            // Their switches have waited for this read.
            self.wake_other_tables(table_index);
        }
        self.is_following &= self.is_closed();
    }

    pub fn record_enabled_power_limit(&mut self, table_index: usize) {
        let (setpoints, mut lockout) = (self.read_setpoints(), Lockout::start_now());
        lockout.record_period(self.find_applied_period(&setpoints));
        self.tables[table_index].power_limit_lockout = Some(lockout);
    }

    /// Returns whether a command permits the table to enable its functions again, one of which `is_disabled`. With
    /// `is_panel_action`, no restart of the equipment explains that.
    pub fn update_function_lockout(&mut self, table_index: usize, is_disabled: bool, is_panel_action: bool) -> bool {
        let setpoints = self.read_setpoints();
        let applied_period = self.find_applied_period(&setpoints);
        let TableStatus { function_lockout: lockout, power_limit_lockout, .. } = &mut self.tables[table_index];
        power_limit_lockout.iter_mut().for_each(|lockout| lockout.record_period(applied_period));
        let earlier_lockout = power_limit_lockout.take_if(|_| is_disabled).filter(|_| !is_panel_action);
        *lockout = is_disabled.then(|| lockout.or(earlier_lockout).unwrap_or_else(Lockout::start_now));
        let find_command = || self.commands.find_command(self.loop_id);
        lockout.take_if(|lockout| lockout.update_command(applied_period, find_command)).is_some()
    }

    /// No command that was issued until now will reconnect the equipment or enable a function.
    pub fn restart_lockouts(&mut self) {
        self.tracker.lock_out();
        self.tables.iter_mut().for_each(|table| (table.function_lockout, table.power_limit_lockout) = (None, None));
    }

    /// Returns whether the setpoints open a switch, and no cycle has yet come far enough to write that.
    pub fn is_opening_pending(&mut self) -> bool {
        self.read_setpoints();
        self.opening_requested_at.is_some() && !self.tracker.may_open() && self.check_control().is_ok()
    }

    /// Returns whether a pending opening waits for this table. It does not while only unreachable other tables have a switch.
    pub fn is_preemption_due(&mut self, table_index: usize) -> bool {
        self.is_opening_pending()
            && (self.tables.iter().enumerate()).any(|(index, table)| {
                (index == table_index || table.is_connected) && self.has_disconnecting_switch(table)
            })
    }

    pub fn is_ready_to_close(&self) -> bool {
        self.opening_requested_at.is_none()
            && self.is_readable()
            && self.tables.iter().all(|table| table.has_safe_values)
            && self.has_interruption_passed()
    }

    fn has_interruption_passed(&self) -> bool {
        self.interrupted_at.elapsed() >= INTERRUPTION_MIN + INTERRUPTION_PERIODS * self.period
    }

    pub fn interrupt_feedback(&mut self) {
        self.is_following = false;
        if self.is_confirmed.swap(false, Relaxed) {
            self.interrupted_at = Instant::now();
        }
    }

    /// Returns whether disconnected equipment is as good as following. The controller then needs its feedback, to end a
    /// trip and to request the reconnection. Without a command it cannot reconnect, so ended feedback stays off.
    fn is_idle_as_agreed(&mut self) -> bool {
        let values = self.read_setpoints().values;
        let needs_command = matches!(self.tracker.get_position(), Position::LockedOut(lockout) if !lockout.has_command)
            && self.opening_requested_at.is_none();
        let is_safe = |SetpointMapping { setpoint_index, target }: &SetpointMapping| match target {
            Target::Function(function) => function.is_near_safe_value(values[*setpoint_index]),
            Target::Switch(_) => true,
        };
        self.mappings.iter().all(is_safe) && (self.is_confirmed.load(Relaxed) || !needs_command)
    }

    /// Ends the feedback if the table's next successful cycle is overdue, even if a request still waits for its timeout.
    pub fn check_progress(&mut self, table_index: usize) -> Result<()> {
        if self.tables[table_index].success_deadline.take_if(|deadline| *deadline <= Instant::now()).is_some() {
            self.interrupt_feedback();
            // A failed cycle has reported its own cause.
            ensure!(!self.tables[table_index].is_success, "the write cycle is over {FAILURE_TIMEOUT:?} late");
        }
        Ok(())
    }

    /// Takes the result of a table's cycle. The next one should end within `cycle_duration_max`.
    pub fn update_state(&mut self, table_index: usize, is_success: bool, cycle_duration_max: Duration) {
        let table = &mut self.tables[table_index];
        table.is_success = is_success;
        if is_success {
            table.success_deadline = Some(Instant::now() + cycle_duration_max + FAILURE_TIMEOUT);
        }
        table.failure_timer.update_condition(!is_success);
        let has_failed = self.tables.iter().any(|table| table.failure_timer.has_lasted(FAILURE_TIMEOUT));
        let is_ready = self.tables.iter().all(|table| table.is_success) && self.has_interruption_passed();
        self.is_following = (self.is_following || is_ready) && self.is_closed();
        if !has_failed
            && (self.is_following || (is_ready || self.is_confirmed.load(Relaxed)) && self.is_idle_as_agreed())
        {
            self.is_confirmed.store(true, Relaxed);
        } else {
            self.interrupt_feedback();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_controller::{Channel, Controller, Description, Input, Setpoint, Source};
    use quorumloop_engine::ActuatorDevice;

    /// Lowers its power by 50 kW per miss.
    struct StepwiseController;

    impl Controller for StepwiseController {
        type State = ();

        fn get_description(&self) -> Description {
            let (channels, sources) = (vec![Channel::new("unused", "")], vec![Source::new("meter", [0])]);
            let setpoints = vec![Setpoint::new("power", "kW", 0.0)];
            Description { name: "stepwise".into(), channels, sources, setpoints, ..Description::default() }
        }

        fn get_initial_state(&self, _loop_id: u32) {}

        fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}

        fn write_safe_setpoints(&self, _declared: &[f32], held: &mut [f32]) {
            held[0] = (held[0] - 50.0).max(0.0);
        }
    }

    #[test]
    fn a_stall_of_the_workers_gives_the_end_of_safe_setpoints_that_change_in_steps() {
        let (mut actuator, program) = (GatewayActuator::default(), Program::new(StepwiseController).unwrap());
        let mut state =
            LoopState::new(&mut actuator, 0, &program, &CommandMonitor::default(), Duration::from_millis(2));
        actuator.apply_setpoints(1, &[2000.0]);
        std::thread::sleep(2 * AGE_LIMIT_MIN);
        let Setpoints { values, applied_period, .. } = state.read_setpoints();
        assert_eq!((values, applied_period), (vec![0.0], None));
    }
}
