//! Decides in each cycle what one piece of equipment gets.
//!
//! A writer either *follows* the agreed setpoints or *holds* the safe ones. It starts by holding, and follows once the
//! equipment is prepared and connected. It holds again when the equipment is disconnected or in local control, or after
//! [`FAILURE_TIMEOUT`] of errors. While the equipment does not have the agreed setpoints, the loop gets no feedback, and
//! each such interruption is long enough to make the controller ramp up from 0.

use crate::actuator::{GatewayActuator, Setpoints};
use crate::commands::CommandMonitor;
use crate::connection::Connection;
use crate::function::{Function, Unconfirmed};
use crate::scheduler::Cycle;
use crate::setpoints::{SetpointMapping, Target};
use crate::switch::Switch;
use crate::timer::Timer;
use anyhow::{Result, bail};
use quorumloop_controller::Program;
use quorumloop_wire::LoopId;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use triple_buffer::Output;

/// Shorter errors leave the output as it is. The shortest revert timer is 2 s.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time without feedback, beyond [`INTERRUPTION_PERIODS`]. The reference inverter takes feedback as stale after
/// 100 ms, and restarts its ramp 1 s later.
const INTERRUPTION_MIN: Duration = Duration::from_millis(1150);
/// The sensor node repeats the last feedback for 4 periods, and a controller accepts a reading for 2 more. Each end of
/// the interruption can cost another.
const INTERRUPTION_PERIODS: u32 = 8;
/// The time after the node's start in which settings that the equipment does not show yet raise no alarm.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(6);
/// The engine calls a device once per period. After this many periods and [`AGE_LIMIT_MIN`], its workers have stopped.
const AGE_LIMIT_PERIODS: u32 = 3;
const AGE_LIMIT_MIN: Duration = Duration::from_millis(100);

pub struct Writer {
    loop_id: LoopId,
    /// Each with its setpoint's index.
    functions: Vec<(usize, Function)>,
    switches: Vec<(usize, Switch)>,
    program: Program,
    commands: CommandMonitor,
    period: Duration,
    setpoints: Output<Setpoints>,
    is_following: bool,
    /// The equipment has the agreed setpoints, because it follows them or because they are safe.
    is_confirmed: Arc<AtomicBool>,
    /// The last value of `802.LocRemCtl` that could be read.
    is_local: bool,
    failure_timer: Timer,
    started_at: Instant,
    /// When the feedback last ended.
    interrupted_at: Instant,
}

impl Writer {
    pub fn new(
        actuator: &mut GatewayActuator,
        loop_id: LoopId,
        mappings: &[SetpointMapping],
        program: &Program,
        commands: &CommandMonitor,
        period: Duration,
    ) -> Self {
        let (mut functions, mut switches) = (Vec::new(), Vec::new());
        for SetpointMapping { setpoint_index, target } in mappings.iter().cloned() {
            match target {
                Target::Function(function) => functions.push((setpoint_index, function)),
                Target::Switch(switch) => switches.push((setpoint_index, switch)),
            }
        }
        let (setpoints, is_confirmed) = actuator.add_outlet(program.get_default_setpoints());
        Self {
            loop_id,
            functions,
            switches,
            program: program.clone(),
            commands: commands.clone(),
            period,
            setpoints,
            is_following: false,
            is_confirmed,
            is_local: false,
            failure_timer: Timer::default(),
            started_at: Instant::now(),
            interrupted_at: Instant::now(),
        }
    }

    /// Returns the latest setpoints, or the safe ones if those are old.
    fn read_setpoints(&mut self) -> Setpoints {
        let mut setpoints = self.setpoints.read().clone();
        if setpoints
            .received_at
            .is_some_and(|received_at| received_at.elapsed() > AGE_LIMIT_MIN.max(AGE_LIMIT_PERIODS * self.period))
        {
            self.program.write_safe_setpoints(&mut setpoints.values);
            setpoints.applied_period = None;
        }
        setpoints
    }

    fn is_closed(&self) -> bool {
        self.switches.iter().all(|(_, switch)| switch.is_closed())
    }

    fn has_interruption_passed(&self) -> bool {
        self.interrupted_at.elapsed() >= INTERRUPTION_MIN + INTERRUPTION_PERIODS * self.period
    }

    fn interrupt_feedback(&mut self) {
        self.is_following = false;
        if self.is_confirmed.swap(false, Relaxed) {
            self.interrupted_at = Instant::now();
        }
    }

    /// Tries every point, so that a failure of one holds back neither another's value nor a trip.
    async fn write_setpoints(&mut self, connection: &mut Connection) -> Result<()> {
        connection.start_cycle().await?;
        self.is_local = connection.is_in_local_control().await.unwrap_or(self.is_local);
        if self.is_local || self.failure_timer.has_lasted(FAILURE_TIMEOUT) {
            self.interrupt_feedback();
        }
        if self.is_local {
            self.switches.iter_mut().for_each(|(_, switch)| switch.lock_out());
            bail!("the equipment is in local control (802.LocRemCtl is 1), so nothing is written");
        }
        let (Setpoints { values, applied_period, .. }, mut result) = (self.read_setpoints(), Ok(()));
        for (index, switch) in &mut self.switches {
            let find_command_periods = || self.commands.find_command_periods(self.loop_id);
            result = result
                .and(switch.update_position(connection, values[*index], applied_period, find_command_periods).await);
        }
        self.is_following &= self.is_closed();
        for (index, function) in &mut self.functions {
            result = result.and(match self.is_following {
                true => function.write_value(connection, values[*index]).await,
                false => function.prepare_function(connection).await,
            });
        }
        let may_close = result.is_ok() && applied_period.is_some() && self.has_interruption_passed();
        for (index, switch) in &mut self.switches {
            result = result.and(switch.write_value(connection, values[*index], may_close).await);
        }
        result
    }

    /// Returns whether disconnected equipment is as good as following. The controller then needs its feedback, to end a
    /// trip and to request the reconnection. Without a command it cannot reconnect, so ended feedback stays off.
    fn is_idle_as_agreed(&mut self) -> bool {
        let values = self.read_setpoints().values;
        let needs_command =
            |(index, switch): &(usize, Switch)| switch.needs_command() && !switch.is_opening_setpoint(values[*index]);
        self.functions.iter().all(|(index, function)| function.is_near_safe_value(values[*index]))
            && (self.is_confirmed.load(Relaxed) || !self.switches.iter().any(needs_command))
    }

    fn update_state(&mut self, is_success: bool) {
        let has_failed = self.failure_timer.update_condition(!is_success).has_lasted(FAILURE_TIMEOUT);
        let is_ready = is_success && self.has_interruption_passed();
        self.is_following |= is_ready && self.is_closed();
        if !has_failed
            && (self.is_following || (is_ready || self.is_confirmed.load(Relaxed)) && self.is_idle_as_agreed())
        {
            self.is_confirmed.store(true, Relaxed);
        } else {
            self.interrupt_feedback();
        }
    }

    /// Finds what needs an operator, but is no reason to change the output.
    async fn check_equipment(&mut self, connection: &mut Connection) -> Result<()> {
        let mut result = Ok(());
        for (_, function) in &mut self.functions {
            result = result.and(function.check_delivery(connection).await);
        }
        self.switches.iter().try_for_each(|(_, switch)| switch.check_position()).and(result)
    }
}

impl Cycle for Writer {
    async fn run_cycle(&mut self, connection: &mut Connection) -> Result<()> {
        let result = self.write_setpoints(connection).await;
        self.update_state(result.is_ok());
        match result {
            Ok(()) => self.check_equipment(connection).await,
            Err(error) if error.is::<Unconfirmed>() && self.started_at.elapsed() < PREPARATION_TIMEOUT => Ok(()),
            error => error,
        }
    }
}
