//! An enumeration that takes a setpoint.

use crate::points::{Point, get_point};
use crate::position::{Contact, OPENING_TIMEOUT, Position};
use crate::timer::Timer;
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;
use std::time::Duration;

/// The values that connect and that disconnect the equipment.
#[derive(Clone, Copy)]
struct Operations {
    close: u16,
    open: u16,
}

const SWITCHES: [(&str, &[u16], Operations); 3] = [
    ("703.ES", &[0, 1], Operations { close: 1, open: 0 }),
    ("802.SetOp", &[1, 2], Operations { close: 1, open: 2 }),
    ("802.SetInvState", &[1, 2, 3], Operations { close: 3, open: 1 }),
];
/// `802.SetInvState` has it between stopped and started.
const INVERTER_STANDBY: u16 = 2;
const FAULT_STATE: i128 = 99;

#[derive(Clone)]
pub struct Switch {
    pub point: &'static Point,
    /// By setpoint value. Other setpoint values write nothing.
    values: BTreeMap<i32, u16>,
    /// `None` for a `802.SetInvState` that never stops the inverter.
    operations: Option<Operations>,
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
        let key_count = values.len();
        let values: BTreeMap<_, _> = values.into_iter().map(convert_value).collect::<Result<_>>()?;
        ensure!(values.len() == key_count, "two keys of values are the same integer");
        let is_informative = point.name == "SetInvState" && values.values().all(|&value| value != operations.open);
        let operations = (!is_informative).then_some(operations);
        Ok(Self { point, values, operations, opening_timer: Timer::default() })
    }

    fn find_integer(&self, setpoint: f32) -> Option<u16> {
        self.values.get(&(setpoint.round() as i32)).copied()
    }

    pub fn is_opening_setpoint(&self, setpoint: f32) -> bool {
        self.operations.is_some_and(|operations| self.find_integer(setpoint) == Some(operations.open))
    }

    pub fn is_closing_setpoint(&self, setpoint: f32) -> bool {
        self.operations
            .is_some_and(|operations| self.find_integer(setpoint).is_some_and(|value| value != operations.open))
    }

    pub fn can_disconnect(&self) -> bool {
        self.operations.is_some()
    }

    fn is_standby(&self, integer: u16) -> bool {
        self.point.name == "SetInvState" && integer == INVERTER_STANDBY
    }

    fn find_state_point(&self) -> Option<&'static Point> {
        (self.point.name == "SetOp").then(|| get_point(802, "State"))
    }

    /// Returns the value to write whenever the switch may be closed against `setpoint`: also after the equipment has
    /// restarted, and if its `model` could not be read.
    pub fn find_opening_integer(&mut self, model: Option<&[u16]>, setpoint: f32) -> Option<u16> {
        let Operations { close, open } = self.operations?;
        let is_needed = self.is_opening_setpoint(setpoint)
            && model.is_none_or(|model| {
                let contact = self.find_state_point().and_then(|point| Contact::decode_point(point, model));
                self.point
                    .decode_integer(model)
                    .is_none_or(|integer| integer == close.into() || self.is_standby(integer as u16))
                    || contact == Some(Contact::Closed)
            });
        self.opening_timer.update_condition(is_needed && model.is_some());
        is_needed.then_some(open)
    }

    /// Returns the value to write, if `setpoint` closes the switch or only informs the equipment.
    pub fn find_other_integer(&self, model: &[u16], setpoint: f32, position: Position, may_close: bool) -> Option<u16> {
        let (requested, actual) = (self.find_integer(setpoint)?, self.point.decode_integer(model)?);
        let state = self.find_state_point().and_then(|point| point.decode_integer(model));
        let is_needed = match self.operations {
            None => actual != requested.into(),
            Some(Operations { open, .. }) if requested == open => false,
            Some(Operations { close, .. }) if self.is_standby(requested) && actual == close.into() => true,
            Some(Operations { close, .. }) if self.is_standby(actual as u16) && position == Position::Closed => {
                requested == close
            }
            Some(_) => may_close && state != Some(FAULT_STATE),
        };
        is_needed.then_some(requested)
    }

    /// Returns how long the equipment itself waits before it enters service.
    pub fn decode_closing_delay(&self, model: &[u16]) -> Duration {
        let names = ["ESDlyTms", "ESRndTms"].into_iter().filter(|_| self.point.model_id == 703);
        Duration::from_secs(names.filter_map(|name| get_point(703, name).decode_integer(model)).sum::<i128>() as u64)
    }

    pub fn is_stuck(&self) -> bool {
        self.opening_timer.has_lasted(OPENING_TIMEOUT)
    }

    /// Fails if the switch needs an operator. `position` is that of its loop.
    pub fn check_position(&self, position: Position) -> Result<()> {
        let point = self.point;
        if self.is_stuck() {
            bail!("the equipment is still connected {} s after {point} was written", OPENING_TIMEOUT.as_secs());
        }
        let (Position::LockedOut(lockout), true) = (position, self.can_disconnect()) else { return Ok(()) };
        if lockout.has_command {
            bail!("the equipment is disconnected: after the `dispatch`, {point} waits for the controller");
        }
        bail!("the equipment is disconnected, possibly at its own panel: {point} waits for a new `dispatch`")
    }
}
