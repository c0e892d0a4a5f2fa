//! How a setpoint reaches its point: one entry of `[site.sunspec.setpoints]`.

use crate::connection::Connection;
use crate::entry::parse_entry;
use crate::function::Function;
use crate::points::{Point, find_point};
use crate::switch::Switch;
use crate::units::compute_base;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::Setpoint;
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SetpointTable {
    point: String,
    limit: Option<f64>,
    base: Option<f64>,
    #[serde(default)]
    negate: bool,
    values: Option<BTreeMap<String, u16>>,
}

#[derive(Clone)]
pub enum Target {
    Function(Box<Function>),
    Switch(Switch),
}

#[derive(Clone)]
pub struct SetpointMapping {
    pub setpoint_index: usize,
    pub target: Target,
}

impl SetpointMapping {
    pub fn from_entry(
        entry: &toml::Value,
        setpoint_index: usize,
        setpoint: &Setpoint,
        revert_timeout_s: Option<u32>,
    ) -> Result<Self> {
        let SetpointTable { point, limit, base, negate, values } = parse_entry(entry)?;
        let point = find_point(&point)?;
        let (function_names, switch_names) = (Function::list_names(), Switch::list_names());
        if switch_names.contains(&&*point.to_string()) {
            let values = values.filter(|values| !values.is_empty() && limit.or(base).is_none() && !negate);
            let values = values.with_context(|| format!("{point} is an enumeration: expected {{ point, values }}"))?;
            return Ok(Self { setpoint_index, target: Target::Switch(Switch::new(point, values)?) });
        }
        ensure!(
            function_names.contains(&point.to_string()),
            "{point} takes no setpoint, expected one of: {}, {}",
            function_names.join(", "),
            switch_names.join(", ")
        );
        let Setpoint { unit, safe_value, .. } = setpoint;
        let base = compute_base(point, unit, base, negate)?;
        let limit = limit.filter(|_| values.is_none()).with_context(|| {
            format!("expected {{ point = \"{point}\", limit = ... }}, with the equipment's rating in {unit:?} as limit")
        })? as f32;
        let is_valid = limit.is_finite() && limit > 0.0 && limit >= safe_value.abs();
        ensure!(is_valid, "limit is {limit}, expected a positive number that includes the safe value {safe_value}");
        let function = Function::new(point, base, limit, *safe_value, revert_timeout_s);
        Ok(Self { setpoint_index, target: Target::Function(Box::new(function)) })
    }

    pub fn can_disconnect(&self) -> bool {
        matches!(&self.target, Target::Switch(switch) if switch.can_disconnect())
    }

    /// A point that no other setpoint may write.
    pub fn get_exclusive_point(&self) -> &'static Point {
        match &self.target {
            Target::Function(function) => function.get_enable_point(),
            Target::Switch(switch) => switch.point,
        }
    }

    /// Checks what can be checked without a write, and describes the point.
    pub async fn check_point(&self, connection: &mut Connection) -> Result<String> {
        match &self.target {
            Target::Function(function) => function.check_points(connection).await,
            Target::Switch(Switch { point, .. }) => {
                point.decode_value(connection.read_model(point.model_id).await?).map(|_| point.to_string())
            }
        }
    }
}
