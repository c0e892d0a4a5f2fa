//! The points of the supported SunSpec models, and their encoding in registers.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

pub const BATTERY_MODEL_IDS: [u16; 2] = [802, 803];
const SCALE_FACTOR_RANGE: RangeInclusive<f64> = -10.0..=10.0;

/// The numeric points outside repeating groups, and of the models 702 and 705 to 712 those that commissioning reads. A
/// test in `examples/sunspec` compares them with pysunspec2's.
pub static POINTS: LazyLock<Vec<Point>> = LazyLock::new(|| {
    let rows = csv::Reader::from_reader(&include_bytes!("points.csv")[..]).into_deserialize();
    rows.collect::<Result<_, _>>().expect("points.csv is valid")
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Int16,
    Int32,
    Uint16,
    Uint32,
    Uint64,
    Enum16,
    Bitfield32,
    Sunssf,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Point {
    pub model_id: u16,
    pub name: String,
    /// In registers, from the model's id.
    pub offset: u16,
    pub kind: Kind,
    /// The name of the point that holds this one's power of ten.
    scale_factor: Option<String>,
    pub unit: String,
}

impl fmt::Display for Point {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}.{}", self.model_id, self.name)
    }
}

/// Files name a point as `MODEL.POINT`.
impl<'de> Deserialize<'de> for &'static Point {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        find_point(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl Serialize for Point {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A point and an integer for it.
pub type Setting = (&'static Point, i128);

/// Fails unless `model` shows the setting.
pub fn check_setting(model: &[u16], (point, expected): Setting) -> Result<()> {
    let actual = point.decode_integer(model).with_context(|| format!("{point} is not implemented"))?;
    ensure!(actual == expected, "{point} is {actual}, expected {expected}");
    Ok(())
}

/// Finds the point that `text` names as `MODEL.POINT`.
pub fn find_point(text: &str) -> Result<&'static Point> {
    let Some(point) = POINTS.iter().find(|point| point.to_string().eq_ignore_ascii_case(text.trim())) else {
        bail!("there is no point {text:?}: expected a name such as \"701.W\", in model 701, 703, 704, 715, 802 or 803");
    };
    Ok(point)
}

/// `name` must be in `points.csv`.
pub fn get_point(model_id: u16, name: &str) -> &'static Point {
    POINTS.iter().find(|point| point.model_id == model_id && point.name == name).expect("the model has the point")
}

/// The number of registers from a model's id to the end of its last numeric point.
pub fn count_model_registers(model_id: u16) -> u16 {
    POINTS.iter().rfind(|point| point.model_id == model_id).map_or(0, |point| point.offset + point.count_registers())
}

impl Point {
    fn count_registers(&self) -> u16 {
        match self.kind {
            Kind::Int16 | Kind::Uint16 | Kind::Enum16 | Kind::Sunssf => 1,
            Kind::Int32 | Kind::Uint32 | Kind::Bitfield32 => 2,
            Kind::Uint64 => 4,
        }
    }

    /// The integers that the registers can hold, without the one that means "not implemented".
    fn get_integer_range(&self) -> RangeInclusive<i128> {
        let modulus = 1_i128 << (16 * self.count_registers());
        match self.kind {
            Kind::Int16 | Kind::Int32 | Kind::Sunssf => 1 - modulus / 2..=modulus / 2 - 1,
            // A bit field whose highest bit is set is invalid as a whole.
            Kind::Bitfield32 => 0..=modulus / 2 - 1,
            Kind::Uint16 | Kind::Uint32 | Kind::Uint64 | Kind::Enum16 => 0..=modulus - 2,
        }
    }

    /// `model` starts at the model's id. Returns `None` if the point is not implemented.
    pub fn decode_integer(&self, model: &[u16]) -> Option<i128> {
        let registers = &model[self.offset.into()..][..self.count_registers().into()];
        let unsigned = registers.iter().fold(0, |bits, &register| bits << 16 | i128::from(register));
        let range = self.get_integer_range();
        [unsigned, unsigned - (1 << (16 * registers.len()))].into_iter().find(|integer| range.contains(integer))
    }

    pub fn decode_scale_factor(&self, model: &[u16]) -> Result<i32> {
        let Some(name) = &self.scale_factor else { return Ok(0) };
        let point = get_point(self.model_id, name);
        let exponent = point.decode_value(model)?;
        ensure!(SCALE_FACTOR_RANGE.contains(&exponent), "{point} is {exponent}, expected -10 to 10");
        Ok(exponent as i32)
    }

    /// Returns the value in the point's unit.
    pub fn decode_value(&self, model: &[u16]) -> Result<f64> {
        let integer = self.decode_integer(model).with_context(|| format!("{self} is not implemented"))?;
        Ok(integer as f64 * 10_f64.powi(self.decode_scale_factor(model)?))
    }

    /// Returns the integer that is nearest to `value`.
    pub fn scale_value(&self, value: f64, scale_factor: i32) -> Result<i128> {
        let resolution = 10_f64.powi(scale_factor);
        let (integer, unit) = ((value / resolution).round() as i128, &self.unit);
        let is_in_range = value.is_finite() && self.get_integer_range().contains(&integer);
        ensure!(is_in_range, "{self} cannot hold {value} {unit} in steps of {resolution} {unit}");
        Ok(integer)
    }

    pub fn store_integer(&self, integer: i128, model: &mut [u16]) {
        model[self.offset.into()..][..self.count_registers().into()].copy_from_slice(&self.encode_integer(integer));
    }

    pub fn encode_integer(&self, integer: i128) -> Vec<u16> {
        (0..self.count_registers()).rev().map(|index| (integer >> (16 * index)) as u16).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_request_reads_each_model() {
        assert!(POINTS.iter().all(|point| point.offset < count_model_registers(point.model_id)));
        assert!(POINTS.iter().all(|point| count_model_registers(point.model_id) <= 125));
    }

    #[test]
    fn a_value_is_never_encoded_as_another() {
        let (point, scale_factor, mut model) = (get_point(704, "WSet"), get_point(704, "WSet_SF"), [0; 59]);
        let mut scale_value = |value, exponent: i16| {
            model[usize::from(scale_factor.offset)] = exponent as u16;
            point.scale_value(value, point.decode_scale_factor(&model).ok()?).ok()
        };
        assert_eq!(scale_value(-1_234_560.0, 2), Some(-12346));
        assert_eq!(scale_value(2_147_483.647, -3), Some(i32::MAX.into()));
        // The first would overflow, and the second would mean "not implemented".
        for value in [2_147_483.648, -2_147_483.648, f64::NAN, f64::INFINITY] {
            assert_eq!(scale_value(value, -3), None, "{value}");
        }
        for exponent in [11, -11, i16::MIN] {
            assert_eq!(scale_value(1.0, exponent), None);
        }
        assert_eq!(point.encode_integer(-2), [0xffff, 0xfffe]);
    }
}
