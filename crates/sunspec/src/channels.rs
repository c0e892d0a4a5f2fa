//! How a channel's reading follows from points: one entry of `[site.sunspec.channels]`.

use crate::entry::parse_entry;
use crate::points::{Kind, Point, find_point};
use crate::units::compute_base;
use anyhow::{Result, bail, ensure};
use quorumloop_controller::Channel;
use serde::Deserialize;
use std::ops::RangeInclusive;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TermTable {
    point: Option<String>,
    constant: Option<f64>,
    base: Option<f64>,
    #[serde(default)]
    negate: bool,
    is_one_of: Option<Vec<u16>>,
    has_any_bit: Option<Vec<u8>>,
    then: Option<f64>,
    otherwise: Option<f64>,
}

enum Condition {
    IsOneOf(Vec<u16>),
    HasAnyBit(Vec<u8>),
}

enum Term {
    Constant(f64),
    Measurement { point: &'static Point, base: f64 },
    Flag { point: &'static Point, condition: Condition, then: f64, otherwise: f64 },
}

pub struct ChannelMapping {
    pub channel_index: usize,
    pub name: String,
    /// Unlimited for a channel that the controller does not use.
    plausible_range: RangeInclusive<f32>,
    /// The reading in normal operation, or 0 if the controller declares none.
    pub typical_reading: f32,
    /// The reading is their sum.
    terms: Vec<Term>,
}

impl Term {
    fn from_entry(entry: &toml::Value, unit: &str) -> Result<Self> {
        let TermTable { point, constant, base, negate, is_one_of, has_any_bit, then, otherwise } = parse_entry(entry)?;
        for number in [constant, then, otherwise].into_iter().flatten() {
            ensure!((number as f32).is_finite(), "expected a finite 32-bit number, not {number:e}");
        }
        let (is_scaled, has_results) = (base.is_some() || negate, then.or(otherwise).is_some());
        let point = point.as_deref().map(find_point).transpose()?;
        let (point, condition) = match (point.map(|point| (point, point.kind)), constant, is_one_of, has_any_bit) {
            (None, Some(constant), None, None) if !is_scaled && !has_results => return Ok(Self::Constant(constant)),
            (Some((point, Kind::Enum16)), None, Some(values), None) if !is_scaled => {
                ensure!(!values.is_empty(), "is_one_of is empty");
                (point, Condition::IsOneOf(values))
            }
            (Some((point, Kind::Bitfield32)), None, None, Some(bits)) if !is_scaled => {
                let is_valid = bits.iter().max().is_some_and(|&bit| bit < 31);
                ensure!(is_valid, "has_any_bit is {bits:?}, expected bit numbers from 0 to 30");
                (point, Condition::HasAnyBit(bits))
            }
            // A channel is an `f32`, which would lose the low bits.
            (Some((point, Kind::Bitfield32)), ..) => bail!("{point} is a bit field: expected {{ point, has_any_bit }}"),
            (Some((point, _)), None, None, None) if !has_results => {
                return Ok(Self::Measurement { point, base: compute_base(point, unit, base, negate)? });
            }
            _ => bail!(
                "expected {{ constant }}, {{ point, base, negate }}, or for an enumeration {{ point, is_one_of, then, \
                 otherwise }}"
            ),
        };
        Ok(Self::Flag { point, condition, then: then.unwrap_or(1.0), otherwise: otherwise.unwrap_or(0.0) })
    }

    fn decode_value<'a>(&self, find_model: impl Fn(u16) -> Result<&'a [u16]>) -> Result<f64> {
        let decode_point = |point: &Point| point.decode_value(find_model(point.model_id)?);
        match self {
            Self::Constant(constant) => Ok(*constant),
            Self::Measurement { point, base } => Ok(decode_point(point)? / base),
            Self::Flag { point, condition, then, otherwise } => {
                let integer = decode_point(point)? as u32;
                let is_met = match condition {
                    Condition::IsOneOf(values) => values.iter().any(|&value| u32::from(value) == integer),
                    Condition::HasAnyBit(bits) => bits.iter().any(|bit| integer >> bit & 1 == 1),
                };
                Ok(if is_met { *then } else { *otherwise })
            }
        }
    }
}

impl ChannelMapping {
    pub fn from_entry(
        entry: &toml::Value,
        channel_index: usize,
        channel: &Channel,
        plausible_range: RangeInclusive<f32>,
        typical_reading: f32,
    ) -> Result<Self> {
        let entries = entry.as_array().map_or(std::slice::from_ref(entry), Vec::as_slice);
        ensure!(!entries.is_empty(), "the list is empty");
        Ok(Self {
            channel_index,
            name: channel.name.clone(),
            plausible_range,
            typical_reading,
            terms: entries.iter().map(|entry| Term::from_entry(entry, &channel.unit)).collect::<Result<_>>()?,
        })
    }

    pub fn list_points(&self) -> impl Iterator<Item = &'static Point> {
        self.terms.iter().filter_map(|term| match term {
            Term::Constant(_) => None,
            Term::Measurement { point, .. } | Term::Flag { point, .. } => Some(*point),
        })
    }

    /// Returns whether the reading is a state or an alarm, and not a sample of a continuous quantity.
    pub fn is_discrete(&self) -> bool {
        self.list_points().any(|point| matches!(point.kind, Kind::Enum16 | Kind::Bitfield32))
    }

    /// Returns the factor from `point` to the reading, if the reading is that measurement.
    pub fn find_gain(&self, point: &Point) -> Option<f64> {
        match self.terms[..] {
            [Term::Measurement { point: measurement, base }] if measurement == point => Some(base.recip()),
            _ => None,
        }
    }

    /// The models that the reading comes from. A constant has none.
    pub fn list_model_ids(&self) -> impl Iterator<Item = u16> {
        self.list_points().map(|point| point.model_id)
    }

    pub fn check_plausibility(&self, value: f32) -> Result<()> {
        let range = &self.plausible_range;
        ensure!(range.contains(&value), "{value} is implausible, expected {:?} to {:?}", range.start(), range.end());
        Ok(())
    }

    /// `find_model` gives the registers for a model id.
    pub fn decode_terms<'a>(&self, find_model: impl Fn(u16) -> Result<&'a [u16]>) -> impl Iterator<Item = Result<f64>> {
        self.terms.iter().map(move |term| term.decode_value(&find_model))
    }

    /// As [`Self::decode_terms`], with only the flags that have the higher of their two values.
    pub fn decode_raised_flags<'a>(
        &self,
        find_model: impl Fn(u16) -> Result<&'a [u16]>,
    ) -> impl Iterator<Item = Option<f64>> {
        self.terms.iter().map(move |term| match *term {
            Term::Flag { then, otherwise, .. } => {
                term.decode_value(&find_model).ok().filter(|&value| value == then.max(otherwise))
            }
            _ => None,
        })
    }

    pub fn decode_value<'a>(&self, find_model: impl Fn(u16) -> Result<&'a [u16]>) -> Result<f32> {
        Ok(self.decode_terms(find_model).sum::<Result<f64>>()? as f32)
    }

    /// Returns a reading for a sum with unknown or overdue flags, if the known `values` have changed it to an abnormal
    /// one. Missing information thus neither hides an alarm nor reads as normal operation.
    ///
    /// An unknown flag keeps its value in `previous_values`, the last complete terms. Without those it takes the value
    /// that brings the sum closest to the typical reading.
    pub fn complete_sum(&self, values: &[Option<f64>], previous_values: Option<&[f64]>) -> Option<f32> {
        let (mut sum, mut increments, mut has_changed) = (0.0, Vec::new(), false);
        for (index, (term, &value)) in self.terms.iter().zip(values).enumerate() {
            let previous = previous_values.map(|values| values[index]);
            sum += match *term {
                Term::Constant(constant) => constant,
                Term::Measurement { .. } => return None,
                Term::Flag { then, otherwise, .. } => {
                    has_changed |= value.is_some() && value != previous;
                    value.or(previous).unwrap_or_else(|| {
                        increments.push((then - otherwise).abs());
                        then.min(otherwise)
                    })
                }
            };
        }
        increments.sort_by(f64::total_cmp);
        for increment in increments.into_iter().rev() {
            if (sum + increment) as f32 <= self.typical_reading {
                sum += increment;
            }
        }
        Some(sum as f32).filter(|&sum| has_changed && sum != self.typical_reading)
    }
}
