//! The state machine that the writers of one loop share. It follows from the last reads and setpoints, and the
//! equipment's own registers say whether it is armed. Only what they do not keep showing is stored.
//!
//! While the equipment does not have the agreed setpoints, the loop gets no feedback, and each such interruption is long
//! enough to make the controller ramp up from 0.

use crate::actuator::{GatewayActuator, Setpoints, WritableRange};
use crate::configuration::EquipmentGroup;
use crate::controls::{CLOSING_STAGE, get_stage_timeout};
use crate::function::Function;
use crate::switch::Switch;
use anyhow::{Result, ensure};
use quorumloop_controller::Program;
use quorumloop_gateway::LimitSource;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use triple_buffer::{Input, Output, triple_buffer};

/// Shorter errors leave the state as it is. The shortest revert timer is 2 s.
pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// A trip waits for a response for this time, which covers one TCP retransmission, beyond twice the usual time.
pub const RESPONSE_DELAY_MIN: Duration = Duration::from_millis(250);
/// The least time without feedback, also for a controller that declares no timeout for it.
const FEEDBACK_TIMEOUT_MIN: Duration = Duration::from_millis(1100);
/// An interruption lasts this time and [`INTERRUPTION_PERIODS`] beyond the controller's timeout.
const INTERRUPTION_MARGIN: Duration = Duration::from_millis(50);
/// A controller answers the return of its feedback within this time and [`INTERRUPTION_PERIODS`].
const RESUMPTION_DURATION_MIN: Duration = Duration::from_millis(300);
/// The sensor node repeats the last feedback for 4 periods, and a controller accepts a reading for 2 more. Each end of
/// the interruption can cost another.
const INTERRUPTION_PERIODS: u32 = 8;
/// The engine calls a device once per period. After this many periods and [`AGE_LIMIT_MIN`], its workers have stopped.
const AGE_LIMIT_PERIODS: u32 = 3;
const AGE_LIMIT_MIN: Duration = Duration::from_millis(100);

/// The first that applies. In addition, a connection refuses each write until it has verified its equipment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    /// The last value that was read is local control. Nothing is written.
    Local,
    /// Local control has not been read yet, or the node has no setpoints yet. No setpoint is written.
    Unverified,
    /// The setpoints open a switch. The safe values are written, and then each such switch while it is closed.
    Opening,
    /// Reads or writes fail, or the equipment is not armed. The safe values are written.
    Holding,
    Following,
}

/// How far one table has come since the setpoints began to open a switch.
#[derive(Clone, Copy, Default)]
pub struct OpeningProgress {
    pub has_tried_zero: bool,
    /// When the equipment had accepted the safe values.
    pub zeroed_at: Option<Instant>,
    /// A later read has shown no power.
    pub is_idle: bool,
    pub has_tried_opening: bool,
    /// Each switch has accepted its opening value, or has been read as open.
    pub has_opened: bool,
}

/// How far one table has come in the present stage of arming.
#[derive(Clone, Default)]
pub struct ArmingProgress {
    pub has_written: bool,
    /// What a read of this stage has shown instead of its settings. `None` before such a read.
    pub difference: Option<Result<(), String>>,
}

/// What the writer of one table last found.
#[derive(Default)]
pub struct TableStatus {
    /// `None` until each of its points for local control has been read.
    pub is_local: Option<bool>,
    /// Its reads have shown the armed settings and closed switches.
    pub is_armed: bool,
    /// Its last reads have succeeded, and shown the safe values.
    pub has_safe_values: bool,
    /// Its last reads have shown a disconnected battery.
    pub has_open_contactor: bool,
    /// Its last reads have shown an inverter without any AC voltage.
    pub lacks_voltage: bool,
    /// A trip abandons a request that has taken longer.
    pub response_delay_max: Duration,
    pub opening: OpeningProgress,
    pub arming: ArmingProgress,
    /// `None` for a table without functions, for which no switch waits.
    opening_delay: Option<Duration>,
    is_success: bool,
    /// For its next successful cycle.
    success_deadline: Option<Instant>,
}

pub enum Arming {
    Running { stage: usize, deadline: Instant },
    Finished(Result<(), String>),
}

pub struct LoopState {
    /// As the operator's commands take it.
    pub name: String,
    /// Those of all tables, like `switches`.
    functions: Vec<Function>,
    switches: Vec<Switch>,
    /// One per function. The feedback is clamped to them.
    pub writable_ranges: Arc<[WritableRange]>,
    pub tables: Vec<TableStatus>,
    program: Program,
    pub limit_source: LimitSource,
    period: Duration,
    setpoints: Output<Setpoints>,
    /// Since when the setpoints open a switch and writes are allowed, while both hold.
    opening_requested_at: Option<Instant>,
    pub arming: Arming,
    /// [`Self::needs_battery_for_voltage`] at the start of the last `arm`. The closing itself ends that condition.
    may_arm_during_trip: bool,
    /// Why the loop needs `arm`, although the registers may no longer show it: reversed power, or an action at the panel. Only
    /// a completed `arm` ends it.
    pub latch: Option<String>,
    is_following: bool,
    /// The last update at which the loop was not following.
    held_at: Instant,
    /// The equipment has the agreed setpoints, because it follows them or because they are safe.
    is_confirmed: bool,
    /// Ends the feedback when a cycle is overdue, even while a request waits for its timeout.
    feedback_deadline: Input<Option<Instant>>,
    /// When the feedback last ended.
    interrupted_at: Instant,
}

impl LoopState {
    pub fn new(
        name: String,
        groups: &[Arc<EquipmentGroup>],
        program: &Program,
        period: Duration,
        limit_source: LimitSource,
    ) -> (Self, GatewayActuator) {
        let functions = Vec::from_iter(groups.iter().flat_map(|group| group.list_functions().cloned()));
        // Without setpoints for the equipment, the feedback never ends.
        let has_setpoints = groups.iter().any(|group| !group.setpoints.is_empty());
        let (feedback_deadline, deadlines) = triple_buffer(&has_setpoints.then(Instant::now));
        let (actuator, setpoints) = GatewayActuator::new(functions.clone(), program.get_default_setpoints(), deadlines);
        let state = Self {
            name,
            functions,
            switches: groups.iter().flat_map(|group| group.list_switches().cloned()).collect(),
            writable_ranges: actuator.writable_ranges.clone(),
            tables: Vec::new(),
            program: program.clone(),
            limit_source,
            period,
            setpoints,
            opening_requested_at: None,
            arming: Arming::Finished(Err("the actuator node has restarted".into())),
            may_arm_during_trip: false,
            latch: None,
            is_following: false,
            held_at: Instant::now(),
            is_confirmed: false,
            feedback_deadline,
            interrupted_at: Instant::now(),
        };
        (state, actuator)
    }

    /// Returns the table's index.
    pub fn add_table(&mut self, group: &EquipmentGroup, has_local_control: bool) -> usize {
        let opening_delay = group.list_functions().next().map(|_| group.opening_delay);
        let is_local = (!has_local_control).then_some(false);
        self.tables.push(TableStatus {
            is_local,
            opening_delay,
            response_delay_max: RESPONSE_DELAY_MIN,
            ..TableStatus::default()
        });
        self.tables.len() - 1
    }

    pub fn has_switch(&self) -> bool {
        !self.switches.is_empty()
    }

    /// Returns the latest setpoints, or the safe ones if those are old.
    pub fn read_setpoints(&mut self) -> &Setpoints {
        self.setpoints.update();
        let is_remote = self.is_remote();
        let (latest, age_limit) =
            (self.setpoints.output_buffer_mut(), AGE_LIMIT_MIN.max(AGE_LIMIT_PERIODS * self.period));
        if latest.received_at.is_some_and(|received_at| received_at.elapsed() > age_limit) {
            self.program.write_final_safe_setpoints(&mut latest.values);
            latest.is_applied = false;
        }
        // The delays of an opening count only while the safe values may be written.
        if !is_remote || !self.switches.iter().any(|switch| switch.is_opened_by(&latest.values)) {
            self.opening_requested_at = None;
        } else if self.opening_requested_at.is_none() {
            self.opening_requested_at = Some(Instant::now());
            self.tables.iter_mut().for_each(|table| table.opening = OpeningProgress::default());
        }
        latest
    }

    /// Returns whether each table has been read as in remote control.
    pub fn is_remote(&self) -> bool {
        self.tables.iter().all(|table| table.is_local == Some(false))
    }

    pub fn read_state(&mut self) -> State {
        let has_setpoints = self.read_setpoints().received_at.is_some();
        match () {
            () if self.tables.iter().any(|table| table.is_local == Some(true)) => State::Local,
            () if !self.is_remote() || !has_setpoints => State::Unverified,
            () if self.opening_requested_at.is_some() => State::Opening,
            () if !self.is_following => State::Holding,
            () => State::Following,
        }
    }

    /// Returns the declared safe value, or what the controller would hold in a miss if that is lower: a trip such as a
    /// power limit of 0.
    pub fn compute_safe_value(&mut self, function: &Function) -> f32 {
        if function.safe_value == 0.0 {
            return 0.0;
        }
        let mut values = self.read_setpoints().values.clone();
        self.program.write_safe_setpoints(&mut values);
        Some(values[function.setpoint_index])
            .filter(|held| held.abs() < function.safe_value.abs())
            .unwrap_or(function.safe_value)
    }

    /// Returns whether the power has ended, or has had its time. A table that accepts no write gets one more timeout.
    pub fn may_open(&mut self) -> bool {
        let (State::Opening, Some(requested_at)) = (self.read_state(), self.opening_requested_at) else { return false };
        self.tables.iter().all(|table| {
            let zeroed_at = table.opening.zeroed_at.unwrap_or(requested_at + table.response_delay_max);
            table.opening.is_idle || table.opening_delay.is_none_or(|delay| zeroed_at + delay <= Instant::now())
        })
    }

    /// Returns since when the setpoints open a switch.
    pub fn read_opening_time(&mut self) -> Option<Instant> {
        self.read_setpoints();
        self.opening_requested_at
    }

    pub fn is_opening_pending(&mut self, table_index: usize) -> bool {
        self.read_state() == State::Opening && !self.tables[table_index].opening.has_tried_opening
    }

    /// Returns whether the table has yet to try a write of a trip, for which its reads must not wait.
    pub fn has_urgent_write(&mut self, table_index: usize) -> bool {
        self.is_opening_pending(table_index) && (!self.tables[table_index].opening.has_tried_zero || self.may_open())
    }

    /// Returns whether the last setpoints say that a trip cannot be ruled out yet.
    fn has_unknown_state(&self) -> bool {
        self.program.get_unknown_state_setpoints() == Some(&self.setpoints.output_buffer().values)
    }

    /// Some inverters measure no voltage without their battery, so the trip for undervoltage ends only after `arm`. A battery's
    /// contactor connects nothing to the grid, unlike the other switches.
    fn needs_battery_for_voltage(&self) -> bool {
        self.has_switch()
            && self.switches.iter().all(|switch| switch.point.model_id == 802)
            && self.tables.iter().any(|table| table.has_open_contactor)
            && self.tables.iter().any(|table| table.lacks_voltage)
    }

    /// Fails while nothing may be enabled or closed.
    pub fn check_arming(&mut self) -> Result<()> {
        let (state, defaults) = (self.read_state(), self.program.get_default_setpoints());
        ensure!(state != State::Local, "the equipment is in local control");
        let trip_values =
            self.program.get_trip_setpoints().iter().zip(defaults).zip(&self.setpoints.output_buffer().values);
        let matches =
            trip_values.filter(|((trip, default), _)| *trip != default).map(|((trip, _), value)| trip == value);
        // A value of the operator's trip may have an empty trip range.
        let is_operator_trip = matches.reduce(|first, second| first && second) == Some(true);
        let values = &self.setpoints.output_buffer().values;
        let has_trip_value = values.iter().enumerate().any(|(index, &value)| self.program.is_trip(index, value));
        let opens_switch = self.switches.iter().any(|switch| switch.is_opened_by(values));
        let is_other_trip = has_trip_value && !self.has_unknown_state() && !self.may_arm_during_trip;
        let is_tripped = opens_switch || is_operator_trip || is_other_trip;
        ensure!(!is_tripped, "the loop is tripped: `quorumloop status` gives the cause");
        Ok(())
    }

    /// Returns `false` if the loop has no agreed setpoints now, since those may have a trip.
    pub fn start_arming(&mut self) -> Result<bool> {
        if matches!(self.arming, Arming::Finished(_)) {
            self.may_arm_during_trip = self.needs_battery_for_voltage();
        }
        self.check_arming()?;
        let is_ready = self.read_setpoints().is_applied && !self.has_unknown_state();
        if is_ready && matches!(self.arming, Arming::Finished(_)) {
            self.start_stage(0);
        }
        Ok(is_ready)
    }

    fn start_stage(&mut self, stage: usize) {
        self.tables.iter_mut().for_each(|table| table.arming = ArmingProgress::default());
        self.arming = Arming::Running { stage, deadline: Instant::now() + get_stage_timeout(stage) };
    }

    /// Returns the stage with its deadline, which tells it from the same stage of another `arm`.
    pub fn get_arming_stage(&self) -> Option<(usize, Instant)> {
        if let Arming::Running { stage, deadline } = self.arming { Some((stage, deadline)) } else { None }
    }

    fn update_arming(&mut self) {
        let Some((stage, deadline)) = self.get_arming_stage() else { return };
        let unread = || Err("the equipment has not been read".into());
        let shown = self.tables.iter().try_for_each(|table| table.arming.difference.clone().unwrap_or_else(unread));
        match (self.check_arming(), shown) {
            (Err(error), _) => self.arming = Arming::Finished(Err(error.to_string())),
            (_, Ok(())) if stage < CLOSING_STAGE => self.start_stage(stage + 1),
            (_, Ok(())) => (self.arming, self.latch) = (Arming::Finished(Ok(())), None),
            (_, shown) if deadline <= Instant::now() => self.arming = Arming::Finished(shown),
            _ => {}
        }
    }

    fn interrupt_feedback(&mut self) {
        if std::mem::take(&mut self.is_confirmed) {
            self.interrupted_at = Instant::now();
            self.feedback_deadline.write(Some(self.interrupted_at));
        }
    }

    /// Returns the period while a controller with feedback may be answering the end of an interruption.
    pub fn find_resumption_period(&self) -> Option<Duration> {
        let has_feedback = !self.limit_source.get_limits().feedback_timeout.is_zero();
        let is_recent = self.held_at.elapsed() <= RESUMPTION_DURATION_MIN + INTERRUPTION_PERIODS * self.period;
        (has_feedback && is_recent).then_some(self.period)
    }

    /// Holds the safe values at once, for at least one interruption.
    pub fn stop_following(&mut self) {
        if std::mem::take(&mut self.is_following) {
            self.interrupt_feedback();
        }
    }

    /// Returns whether holding the safe values is as good as following. The controller needs its feedback to end a trip.
    fn has_safe_setpoints(&mut self) -> bool {
        let values = self.read_setpoints().values.clone();
        (0..self.functions.len()).all(|index| {
            let function = self.functions[index].clone();
            let excess = values[function.setpoint_index] - self.compute_safe_value(&function);
            (if function.is_limit() { excess } else { excess.abs() }) <= function.get_tolerance()
        })
    }

    /// Takes the result of a table's cycle. The next one should end within `cycle_duration_max`.
    pub fn record_cycle(&mut self, table_index: usize, is_success: bool, cycle_duration_max: Duration) {
        let (table, deadline) = (&mut self.tables[table_index], Instant::now() + FAILURE_TIMEOUT);
        table.is_success = is_success;
        table.success_deadline = match is_success {
            true => Some(deadline + cycle_duration_max),
            false => table.success_deadline.min(Some(deadline)),
        };
        self.update_state();
    }

    /// Decides between holding and following, and whether the loop gets its feedback.
    pub fn update_state(&mut self) {
        self.update_arming();
        let (state, now) = (self.read_state(), Instant::now());
        let deadline = self.tables.iter().map(|table| table.success_deadline).min().flatten();
        let is_working = self.is_remote() && deadline > Some(now);
        let feedback_timeout = self.limit_source.get_limits().feedback_timeout.max(FEEDBACK_TIMEOUT_MIN);
        let interruption_min =
            feedback_timeout.saturating_add(INTERRUPTION_MARGIN + INTERRUPTION_PERIODS * self.period);
        let is_ready =
            self.tables.iter().all(|table| table.is_success) && now - self.interrupted_at >= interruption_min;
        let is_armed = self.latch.is_none() && self.tables.iter().all(|table| table.is_armed);
        if !self.is_following {
            self.held_at = now;
        }
        self.is_following =
            is_working && is_armed && (state == State::Following || state == State::Holding && is_ready);
        let may_confirm = is_working && (is_ready || self.is_confirmed);
        if self.is_following || may_confirm && self.has_safe_setpoints() {
            self.is_confirmed = true;
            self.feedback_deadline.write(deadline);
        } else {
            self.interrupt_feedback();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_example_group;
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
        let program = Program::new(StepwiseController).unwrap();
        let limit_source = LimitSource::new(&create_example_group().0, 0);
        let (mut state, mut actuator) =
            LoopState::new(String::new(), &[], &program, Duration::from_millis(2), limit_source);
        actuator.apply_setpoints(1, &[2000.0]);
        std::thread::sleep(2 * AGE_LIMIT_MIN);
        let Setpoints { values, is_applied, .. } = state.read_setpoints().clone();
        assert_eq!((values, is_applied), (vec![0.0], false));
    }
}
