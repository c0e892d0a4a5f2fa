//! The entries of `[site.sunspec.channels]`, whose points are in models.

use crate::points::{Kind, Point};
use anyhow::Result;
use quorumloop_gateway::PointKind;

pub type ChannelMapping = quorumloop_gateway::ChannelMapping<&'static Point>;

impl quorumloop_gateway::Point for &Point {
    fn get_kind(&self) -> PointKind {
        match self.kind {
            Kind::Enum16 => PointKind::Enumeration,
            Kind::Bitfield32 => PointKind::BitField,
            _ => PointKind::Measurement,
        }
    }

    fn get_unit(&self) -> &str {
        &self.unit
    }
}

pub trait ModelMapping {
    /// The models that the reading comes from. A constant has none.
    fn list_model_ids(&self) -> impl Iterator<Item = u16>;
}

impl ModelMapping for ChannelMapping {
    fn list_model_ids(&self) -> impl Iterator<Item = u16> {
        self.list_points().map(|point| point.model_id)
    }
}

/// Returns a decoder of points for the methods of [`ChannelMapping`]. `find_model` gives the registers for a model id.
pub fn create_decoder<'a>(find_model: impl Fn(u16) -> Result<&'a [u16]>) -> impl Fn(&&'static Point) -> Result<f64> {
    move |point| point.decode_value(find_model(point.model_id)?)
}

#[cfg(test)]
mod tests {
    use crate::points::get_point;
    use quorumloop_gateway::compute_base;

    #[test]
    fn only_a_unit_of_the_same_quantity_is_converted() {
        let compute = |unit, base| compute_base(&get_point(704, "WSet"), unit, base, false).ok();
        assert_eq!(["W", "kW", "MW", "mW"].map(|unit| compute(unit, None)), [1.0, 1e3, 1e6, 1e-3].map(Some));
        assert_eq!(["kvar", "kWh", "%", "KW", "pu", ""].map(|unit| compute(unit, None)), [None; 6]);
        assert_eq!(["pu", "kW", "kvar"].map(|unit| compute(unit, Some(2.5e6))), [Some(2.5e6), None, None]);
        assert_eq!([0.0, -1.0, f64::NAN].map(|base| compute("pu", Some(base))), [None; 3]);
    }
}
