//! An enumeration that takes a setpoint, and the rule for who may reconnect the equipment.

use crate::connection::Connection;
use crate::points::{Point, get_point};
use crate::timer::Timer;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_wire::Period;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

/// The values that connect and that disconnect the equipment.
#[derive(Clone, Copy)]
struct Operations {
    close: u16,
    open: u16,
}

const SWITCHES: [(&str, &[u16], Option<Operations>); 3] = [
    ("703.ES", &[0, 1], Some(Operations { close: 1, open: 0 })),
    ("802.SetOp", &[1, 2], Some(Operations { close: 1, open: 2 })),
    ("802.SetInvState", &[1, 2, 3], None),
];
/// The values of `802.State` for connected, standby and state of charge protection.
const CONNECTED_STATES: Range<i128> = 3..6;
const FAULT_STATE: i128 = 99;
const OPENING_TIMEOUT: Duration = Duration::from_secs(5);
/// It includes the precharge.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Position {
    Closed,
    /// The gateway has opened it, or the operator has released it, so the controller may close it.
    Open,
    /// The gateway has requested that once. It does not repeat the request, which could undo a local action.
    Closing {
        requested_at: Instant,
    },
    /// Something else has opened it. `period` is the first with agreed setpoints since then, and `has_command` says
    /// whether a later command is in force.
    LockedOut {
        period: Option<Period>,
        has_command: bool,
    },
}

/// What one cycle has read.
#[derive(Clone, Copy)]
struct Observation {
    integer: Option<i128>,
    /// `802.State`, for the battery's contactor.
    state: Option<i128>,
}

#[derive(Clone)]
pub struct Switch {
    pub point: &'static Point,
    /// By setpoint value. Other setpoint values write nothing.
    values: BTreeMap<i32, u16>,
    /// `None` for a point that only informs the equipment.
    operations: Option<Operations>,
    position: Position,
    /// Runs while the switch stays closed against the setpoint.
    opening_timer: Timer,
}

impl Switch {
    pub fn list_names() -> [&'static str; 3] {
        SWITCHES.map(|(name, ..)| name)
    }

    /// `point` must be one of [`Self::list_names`].
    pub fn new(point: &'static Point, values: BTreeMap<String, u16>) -> Result<Self> {
        let definition = SWITCHES.into_iter().find(|(name, ..)| *name == point.to_string());
        let (_, known_values, operations) = definition.expect("the point is a switch");
        let convert_value = |(key, value): (String, u16)| {
            ensure!(known_values.contains(&value), "{point} has no value {value}, expected one of {known_values:?}");
            Ok((key.parse().with_context(|| format!("the key {key:?} of values is not an integer"))?, value))
        };
        let values = values.into_iter().map(convert_value).collect::<Result<_>>()?;
        Ok(Self { point, values, operations, position: Position::Closed, opening_timer: Timer::default() })
    }

    fn find_integer(&self, setpoint: f32) -> Option<u16> {
        self.values.get(&(setpoint.round() as i32)).copied()
    }

    pub fn is_opening_setpoint(&self, setpoint: f32) -> bool {
        self.operations.is_some_and(|operations| self.find_integer(setpoint) == Some(operations.open))
    }

    pub fn is_closed(&self) -> bool {
        self.position == Position::Closed
    }

    pub fn needs_command(&self) -> bool {
        matches!(self.position, Position::LockedOut { has_command: false, .. })
    }

    /// Takes a disconnection, if there is one, as a local action. Earlier commands do not release it.
    pub fn lock_out(&mut self) {
        self.position = Position::LockedOut { period: None, has_command: false };
    }

    async fn read_observation(&self, connection: &mut Connection) -> Result<Observation> {
        let model = connection.read_model(self.point.model_id).await?;
        self.point.decode_value(model)?;
        let state = (self.point.model_id == 802).then(|| get_point(802, "State").decode_integer(model)).flatten();
        Ok(Observation { integer: self.point.decode_integer(model), state })
    }

    /// `applied_period` is that of `setpoint`, if the replicas agreed on it. `find_command_periods` gives the periods of
    /// the operator's command in force.
    pub async fn update_position(
        &mut self,
        connection: &mut Connection,
        setpoint: f32,
        applied_period: Option<Period>,
        find_command_periods: impl FnOnce() -> Option<Range<Period>>,
    ) -> Result<()> {
        let Observation { integer, state } = self.read_observation(connection).await?;
        let is_closed = self.operations.is_none_or(|operations| {
            integer != Some(operations.open.into()) && state.is_none_or(|state| CONNECTED_STATES.contains(&state))
        });
        let is_opening = self.is_opening_setpoint(setpoint);
        let is_closing = !is_opening && self.find_integer(setpoint).is_some();
        self.position = match self.position {
            _ if is_closed && !is_opening => Position::Closed,
            Position::Closed | Position::Closing { .. } if is_closed => Position::Open,
            Position::Open => Position::Open,
            Position::Closing { requested_at } if !is_opening && requested_at.elapsed() < CLOSING_TIMEOUT => {
                self.position
            }
            Position::LockedOut { period: Some(period), has_command } => {
                let command_periods = find_command_periods().filter(|periods| periods.start > period);
                match applied_period.map(|now| command_periods.is_some_and(|periods| periods.contains(&now))) {
                    Some(true) if is_closing => Position::Open,
                    is_in_force => {
                        Position::LockedOut { period: Some(period), has_command: is_in_force.unwrap_or(has_command) }
                    }
                }
            }
            _ => Position::LockedOut { period: applied_period, has_command: false },
        };
        Ok(())
    }

    /// Opens the switch whenever it is closed against `setpoint`, so also after the equipment has restarted.
    pub async fn write_value(&mut self, connection: &mut Connection, setpoint: f32, may_close: bool) -> Result<()> {
        let Observation { integer, state } = self.read_observation(connection).await?;
        let (requested, is_opening) = (self.find_integer(setpoint), self.is_opening_setpoint(setpoint));
        let is_needed = match self.operations {
            None => integer != requested.map(i128::from),
            Some(operations) if is_opening => {
                integer == Some(operations.close.into()) || state.is_some_and(|state| CONNECTED_STATES.contains(&state))
            }
            Some(_) => self.position == Position::Open && may_close && state != Some(FAULT_STATE),
        };
        self.opening_timer.update_condition(is_opening && is_needed);
        let Some(requested) = requested.filter(|_| is_needed) else { return Ok(()) };
        connection.write_integer(self.point, requested.into()).await?;
        if self.operations.is_some() && !is_opening {
            self.position = Position::Closing { requested_at: Instant::now() };
        }
        Ok(())
    }

    /// Fails if the switch needs an operator.
    pub fn check_position(&self) -> Result<()> {
        let point = self.point;
        if self.opening_timer.has_lasted(OPENING_TIMEOUT) {
            bail!("the equipment is still connected {} s after {point} was written", OPENING_TIMEOUT.as_secs());
        }
        match self.position {
            Position::LockedOut { has_command: false, .. } => {
                bail!("the equipment is disconnected, possibly at its own panel: {point} waits for a new `dispatch`")
            }
            Position::LockedOut { .. } => {
                bail!("the equipment is disconnected: after the `dispatch`, {point} waits for the controller")
            }
            _ => Ok(()),
        }
    }
}
