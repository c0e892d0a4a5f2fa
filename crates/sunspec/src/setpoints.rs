//! How a setpoint reaches its point: one entry of `[site.sunspec.setpoints]`.

use crate::channels::ChannelMapping;
use crate::function::Function;
use crate::points::{Point, find_point};
use crate::switch::Switch;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::Setpoint;
use quorumloop_gateway::compute_base;
use quorumloop_gateway::parse_entry;
use serde::Deserialize;
use std::collections::BTreeMap;

/// `704.VarSetMod` for vars, in the models from before July 2021.
const FORMER_VAR_MODE: u16 = 3;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetpointTable {
    point: String,
    limit: Option<f64>,
    base: Option<f64>,
    #[serde(default)]
    negate: bool,
    mode: Option<u16>,
    values: Option<BTreeMap<String, u16>>,
}

pub enum SetpointMapping {
    Function(Box<Function>),
    Switch(Switch),
}

impl SetpointMapping {
    /// `channels` are those of the same table. They give the sign of a function's measurement.
    pub fn from_entry(
        entry: &toml::Value,
        index: usize,
        setpoint: &Setpoint,
        channels: &[ChannelMapping],
    ) -> Result<Self> {
        let SetpointTable { point, limit, base, negate, mode, values } = parse_entry(entry)?;
        let point = find_point(&point)?;
        ensure!(
            point.name != "SetInvState",
            "{point} only informs the battery, so a trip would disconnect nothing: write {} = {{ point = \"715.OpCtl\", \
             values = {{ 3 = 0 }} }}, or use 802.SetOp or 703.ES",
            setpoint.name
        );
        let is_valid_mode = mode.is_none_or(|mode| mode == FORMER_VAR_MODE && point.name == "VarSet");
        ensure!(is_valid_mode, "mode is only for 704.VarSet, and its only value is {FORMER_VAR_MODE}");
        let (function_names, switch_names) = (Function::list_names(), Switch::list_names());
        if switch_names.contains(&&*point.to_string()) {
            let values = values.filter(|values| !values.is_empty() && limit.or(base).is_none() && !negate);
            let values = values.with_context(|| format!("{point} is an enumeration: expected {{ point, values }}"))?;
            return Ok(Self::Switch(Switch::new(index, point, values)?));
        }
        ensure!(
            function_names.contains(&point.to_string()),
            "{point} takes no setpoint, expected one of: {}, {}",
            function_names.join(", "),
            switch_names.join(", ")
        );
        let Setpoint { unit, safe_value, .. } = setpoint;
        let base = compute_base(&point, unit, base, negate)?;
        let limit = limit.filter(|_| values.is_none()).with_context(|| {
            format!("expected {{ point = \"{point}\", limit = ... }}, with the equipment's rating in {unit:?} as limit")
        })? as f32;
        let is_valid = limit.is_finite() && limit > 0.0 && limit >= safe_value.abs();
        ensure!(is_valid, "limit is {limit}, expected a positive number that includes the safe value {safe_value}");
        let mut function = Function::new(index, point, base, limit, *safe_value);
        function.mode = function.mode.map(|(point, integer)| (point, mode.map_or(integer, i128::from)));
        let gain = channels.iter().find_map(|channel| channel.find_gain(&function.measurement?));
        function.measurement_sign = gain.unwrap_or(base).signum();
        Ok(Self::Function(Box::new(function)))
    }

    pub fn get_setpoint_index(&self) -> usize {
        match self {
            Self::Function(function) => function.setpoint_index,
            Self::Switch(switch) => switch.setpoint_index,
        }
    }

    /// A point that no other setpoint may write.
    pub fn get_exclusive_point(&self) -> &'static Point {
        match self {
            Self::Function(function) => function.enable_flag,
            Self::Switch(switch) => switch.point,
        }
    }
}
