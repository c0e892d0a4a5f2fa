//! How a channel's reading follows from points: one entry of a table `channels`.

use crate::coverage::find_index;
use crate::entry::parse_entry;
use crate::point::{Point, PointKind};
use crate::units::compute_base;
use anyhow::{Result, bail, ensure};
use quorumloop_controller::Program;
use serde::Deserialize;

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

enum Term<P> {
    Constant(f64),
    Measurement { point: P, base: f64 },
    Flag { point: P, condition: Condition, then: f64, otherwise: f64 },
}

pub struct ChannelMapping<P> {
    pub channel_index: usize,
    pub name: String,
    /// The reading in normal operation, or 0 if the controller declares none.
    pub typical_reading: f32,
    /// The reading is their sum.
    terms: Vec<Term<P>>,
}

impl<P: Point> Term<P> {
    fn from_entry(entry: &toml::Value, unit: &str, find_point: impl Fn(&str) -> Result<P>) -> Result<Self> {
        let TermTable { point, constant, base, negate, is_one_of, has_any_bit, then, otherwise } = parse_entry(entry)?;
        for number in [constant, then, otherwise].into_iter().flatten() {
            ensure!((number as f32).is_finite(), "expected a finite 32-bit number, not {number:e}");
        }
        let (is_scaled, has_results) = (base.is_some() || negate, then.or(otherwise).is_some());
        let point = point.as_deref().map(find_point).transpose()?;
        let (point, condition) = match (point.map(|point| (point.get_kind(), point)), constant, is_one_of, has_any_bit)
        {
            (None, Some(constant), None, None) if !is_scaled && !has_results => return Ok(Self::Constant(constant)),
            (Some((PointKind::Enumeration, point)), None, Some(values), None) if !is_scaled => {
                ensure!(!values.is_empty(), "is_one_of is empty");
                (point, Condition::IsOneOf(values))
            }
            (Some((PointKind::BitField, point)), None, None, Some(bits)) if !is_scaled => {
                let is_valid = bits.iter().max().is_some_and(|&bit| bit < 31);
                ensure!(is_valid, "has_any_bit is {bits:?}, expected bit numbers from 0 to 30");
                (point, Condition::HasAnyBit(bits))
            }
            // A channel is an `f32`, which would lose the low bits.
            (Some((PointKind::BitField, point)), ..) => {
                bail!("{point} is a bit field: expected {{ point, has_any_bit }}")
            }
            (Some((_, point)), None, None, None) if !has_results => {
                return Ok(Self::Measurement { base: compute_base(&point, unit, base, negate)?, point });
            }
            _ => bail!(
                "expected {{ constant }}, {{ point, base, negate }}, or for an enumeration {{ point, is_one_of, then, \
                 otherwise }}"
            ),
        };
        Ok(Self::Flag { point, condition, then: then.unwrap_or(1.0), otherwise: otherwise.unwrap_or(0.0) })
    }

    fn decode_value<E>(&self, decode_point: impl Fn(&P) -> Result<f64, E>) -> Result<f64, E> {
        match self {
            Self::Constant(constant) => Ok(*constant),
            Self::Measurement { point, base } => Ok(decode_point(point)? / base),
            Self::Flag { point, condition, then, otherwise } => {
                let integer = decode_point(point)? as i64;
                let is_met = match condition {
                    Condition::IsOneOf(values) => values.iter().any(|&value| i64::from(value) == integer),
                    Condition::HasAnyBit(bits) => bits.iter().any(|bit| integer >> bit & 1 == 1),
                };
                Ok(if is_met { *then } else { *otherwise })
            }
        }
    }
}

impl<P: Point> ChannelMapping<P> {
    /// `entry` is the value of the key `name`.
    pub fn from_entry(
        name: &str,
        entry: &toml::Value,
        program: &Program,
        find_point: impl Fn(&str) -> Result<P>,
    ) -> Result<Self> {
        let channels = &program.get_description().channels;
        let channel_index = find_index(name, channels.iter().map(|channel| &*channel.name))?;
        let channel = &channels[channel_index];
        ensure!(channel.feedback_setpoint.is_none(), "it is a feedback channel, which the node fills itself");
        let typical_reading = program.get_typical_readings().get(channel_index).copied().unwrap_or(0.0);
        let entries = entry.as_array().map_or(std::slice::from_ref(entry), Vec::as_slice);
        ensure!(!entries.is_empty(), "the list is empty");
        Ok(Self {
            channel_index,
            name: channel.name.clone(),
            typical_reading,
            terms: entries
                .iter()
                .map(|entry| Term::from_entry(entry, &channel.unit, &find_point))
                .collect::<Result<_>>()?,
        })
    }

    pub fn list_points(&self) -> impl Iterator<Item = &P> {
        self.terms.iter().filter_map(|term| match term {
            Term::Constant(_) => None,
            Term::Measurement { point, .. } | Term::Flag { point, .. } => Some(point),
        })
    }

    /// Returns whether the reading is a state or an alarm, and not a sample of a continuous quantity.
    pub fn is_discrete(&self) -> bool {
        self.list_points().any(|point| point.get_kind() != PointKind::Measurement)
    }

    /// Returns the factor from `point` to the reading, if the reading is that measurement.
    pub fn find_gain(&self, point: &P) -> Option<f64>
    where
        P: PartialEq,
    {
        match &self.terms[..] {
            [Term::Measurement { point: measurement, base }] if measurement == point => Some(base.recip()),
            _ => None,
        }
    }

    pub fn decode_terms<E>(&self, decode_point: impl Fn(&P) -> Result<f64, E>) -> impl Iterator<Item = Result<f64, E>> {
        self.terms.iter().map(move |term| term.decode_value(&decode_point))
    }

    /// As [`Self::decode_terms`], with only the flags that have the higher of their two values.
    pub fn decode_raised_flags(&self, decode_point: impl Fn(&P) -> Result<f64>) -> impl Iterator<Item = Option<f64>> {
        self.terms.iter().map(move |term| match *term {
            Term::Flag { then, otherwise, .. } => {
                term.decode_value(&decode_point).ok().filter(|&value| value == then.max(otherwise))
            }
            _ => None,
        })
    }

    pub fn decode_value<E>(&self, decode_point: impl Fn(&P) -> Result<f64, E>) -> Result<f32, E> {
        Ok(self.decode_terms(decode_point).sum::<Result<f64, E>>()? as f32)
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
