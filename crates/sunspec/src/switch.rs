//! An enumeration that connects and disconnects the equipment.

use crate::points::{Point, Setting, check_setting, get_point};
use anyhow::{Context, Result, ensure};
use std::collections::{BTreeMap, BTreeSet};

/// The point, and its values that close and that open.
const SWITCHES: [(&str, u16, u16); 3] = [("703.ES", 1, 0), ("715.OpCtl", 1, 0), ("802.SetOp", 1, 2)];
/// A value of `715.OpCtl`, after which the inverter runs.
const EXIT_STANDBY: i128 = 3;

#[derive(Clone)]
pub struct Switch {
    pub setpoint_index: usize,
    pub point: &'static Point,
    /// Only `arm` writes it, whichever setpoint values the configuration maps to it.
    pub closing: Setting,
    pub opening: Setting,
    opening_setpoints: BTreeSet<i32>,
}

/// Returns the point that shows the connection with its value, and whether that means connected.
fn decode_contact(model: &[u16]) -> Option<(Setting, bool)> {
    // A battery is connected, in standby, or protecting its state of charge.
    let (name, closed_states) = match model[0] {
        701 => ("ConnSt", 1..=1),
        802 => ("State", 3..=5),
        _ => return None,
    };
    let point = get_point(model[0], name);
    point.decode_integer(model).map(|state| ((point, state), closed_states.contains(&state)))
}

/// Returns the point with its value, if `model` shows that the equipment is disconnected.
pub fn find_open_contact(model: &[u16]) -> Option<Setting> {
    decode_contact(model).and_then(|(setting, is_closed)| (!is_closed).then_some(setting))
}

impl Switch {
    pub fn list_names() -> [&'static str; 3] {
        SWITCHES.map(|(name, ..)| name)
    }

    /// `point` must be one of [`Self::list_names`].
    pub fn new(setpoint_index: usize, point: &'static Point, values: BTreeMap<String, u16>) -> Result<Self> {
        let definition = SWITCHES.into_iter().find(|(name, ..)| *name == point.to_string());
        let (_, close, open) = definition.expect("the point is a switch");
        let convert_value = |(key, value): (String, u16)| {
            ensure!([close, open].contains(&value), "{point} has no value {value}, expected {close} or {open}");
            Ok((key.parse().with_context(|| format!("the key {key:?} of values is not an integer"))?, value))
        };
        let key_count = values.len();
        let values: BTreeMap<i32, _> = values.into_iter().map(convert_value).collect::<Result<_>>()?;
        ensure!(values.len() == key_count, "two keys of values are the same integer");
        let opening_setpoints = values.into_iter().filter(|&(_, value)| value == open).map(|(key, _)| key).collect();
        let (closing, opening) = ((point, close.into()), (point, open.into()));
        Ok(Self { setpoint_index, point, closing, opening, opening_setpoints })
    }

    pub fn is_opened_by(&self, setpoints: &[f32]) -> bool {
        self.opening_setpoints.contains(&(setpoints[self.setpoint_index].round() as i32))
    }

    /// Fails unless `model` shows the closing value, and a battery its connection.
    pub fn check_closed(&self, model: &[u16]) -> Result<()> {
        let (point, integer) = (self.point, self.point.decode_value(model)? as i128);
        let is_closed = integer == self.closing.1 || point.model_id == 715 && integer == EXIT_STANDBY;
        match (!is_closed).then_some((point, integer)).or(find_open_contact(model)) {
            Some((point, integer)) => anyhow::bail!("{point} is {integer}"),
            None => Ok(()),
        }
    }

    /// Returns the model that shows whether the equipment is connected. The switch's own point is only the last command.
    pub fn get_state_model_id(&self) -> u16 {
        if self.point.model_id == 802 { 802 } else { 701 }
    }

    /// Returns whether `models` show the opening value and no connection. If the equipment `has_state_model`, that must be
    /// among them.
    pub fn is_open(&self, models: &BTreeMap<u16, Vec<u16>>, has_state_model: bool) -> bool {
        let has_opening_value =
            models.get(&self.point.model_id).is_some_and(|model| check_setting(model, self.opening).is_ok());
        let may_be_connected = match models.get(&self.get_state_model_id()) {
            Some(model) => decode_contact(model).is_some_and(|(_, is_closed)| is_closed),
            None => has_state_model,
        };
        has_opening_value && !may_be_connected
    }
}
