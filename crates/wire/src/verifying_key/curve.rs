//! The addition of points for either representation of field elements, and the conversions before and after it.

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::constants::EIGHT_TORSION;
use ruint::aliases::U256;
use ruint::uint;
use std::ops::{Add, Mul, Sub};

pub const PRIME: U256 = uint!(0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed_U256);
/// Twice the curve's parameter `d`.
pub const DOUBLE_D: U256 = uint!(0x2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159_U256);
const SQUARE_ROOT_OF_MINUS_ONE: U256 = uint!(0x2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0_U256);
pub const IDENTITY: [U256; 4] = [U256::ZERO, U256::ONE, U256::ONE, U256::ZERO];

/// The extended coordinates `X`, `Y`, `Z` and `T` of RFC 8032, section 5.1.4.
#[derive(Clone, Copy)]
pub struct Point<Element>(pub [Element; 4]);

/// A point as `Y - X`, `Y + X`, `2 Z` and `2 d T`.
#[derive(Clone, Copy)]
pub struct Addend<Element>(pub [Element; 4]);

impl<Element: Copy + Add<Output = Element> + Sub<Output = Element> + Mul<Output = Element>> Point<Element> {
    #[inline(always)]
    pub fn to_addend(self, double_d: Element) -> Addend<Element> {
        let [x, y, z, t] = self.0;
        Addend([y - x, y + x, z + z, t * double_d])
    }

    /// Adds `addend`, or subtracts it where `swap_if_negative` exchanges its arguments, which has the effect of negating `X` and
    /// `T`. The letters are those of RFC 8032, whose formulas hold for any two points of the curve.
    #[inline(always)]
    pub fn add_point(
        self,
        addend: &Addend<Element>,
        swap_if_negative: impl Fn(Element, Element) -> (Element, Element),
    ) -> Self {
        let ([x, y, z, t], [difference, sum, double_z, scaled_t]) = (self.0, addend.0);
        let (difference, sum) = swap_if_negative(difference, sum);
        let (a, b, c, d) = ((y - x) * difference, (y + x) * sum, t * scaled_t, z * double_z);
        let (e, (f, g), h) = (b - a, swap_if_negative(d - c, d + c), b + a);
        Self([e * f, g * h, f * g, e * h])
    }
}

/// `curve25519-dalek` shows only `y` and the parity of `x`. Adding a point of order 4 turns `y` into `±x * sqrt(-1)`.
pub fn convert_point(point: EdwardsPoint) -> [U256; 4] {
    let get_y_and_parity = |point: EdwardsPoint| {
        let encoding = U256::from_le_bytes(point.compress().0);
        (encoding << 1_usize >> 1_usize, encoding.bit(255))
    };
    let (y, is_odd) = get_y_and_parity(point);
    let root = get_y_and_parity(point + EIGHT_TORSION[2]).0.mul_mod(SQUARE_ROOT_OF_MINUS_ONE, PRIME);
    let x = if root.bit(0) == is_odd { root } else { PRIME - root };
    [x, y, U256::ONE, x.mul_mod(y, PRIME)]
}

pub fn encode_point([x, y, z, _]: [U256; 4]) -> [u8; 32] {
    let inverse = z.reduce_mod(PRIME).inv_mod(PRIME).expect("the addition is complete, so Z is never 0");
    let [x, y] = [x, y].map(|coordinate| coordinate.mul_mod(inverse, PRIME));
    (y | x << 255_usize).to_le_bytes()
}
