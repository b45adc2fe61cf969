//! Logarithms in fixed point, which come out the same on every machine.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Div, Neg, Sub};

const FRACTION_BITS: u32 = 16;

/// The square root of 2, its square root, and so on, with 31 fraction bits.
const ROOTS_OF_TWO: [u64; FRACTION_BITS as usize] = {
    let (mut roots, mut root, mut index) = ([0; FRACTION_BITS as usize], 2u64 << 31, 0);
    while index < roots.len() {
        root = (root << 31).isqrt();
        roots[index] = root;
        index += 1;
    }
    roots
};

/// A base-2 logarithm in 65,536ths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Log2(pub i32);

impl Log2 {
    /// Rounded down. Zero counts as 1.
    pub const fn of(value: u64) -> Self {
        let value = value | (value == 0) as u64;
        let mut log = value.ilog2() as i32;
        // A mantissa in [1, 2) with 31 fraction bits; each squaring yields one bit of its log.
        let mut mantissa = (value << value.leading_zeros()) >> 32;
        let mut bit = 0;
        while bit < FRACTION_BITS {
            mantissa = (mantissa * mantissa) >> 31;
            let carry = mantissa >> 32;
            mantissa >>= carry;
            log = 2 * log + carry as i32;
            bit += 1;
        }
        Self(log)
    }

    pub const fn of_fraction(numerator: u64, denominator: u64) -> Self {
        Self(Self::of(numerator).0 - Self::of(denominator).0)
    }

    /// `value × 2^self`, rounded down and saturating.
    pub fn scale(self, value: u32) -> u64 {
        let is_set =
            |&(bit, _): &(usize, &u64)| self.0 >> (FRACTION_BITS as usize - 1 - bit) & 1 == 1;
        let roots = ROOTS_OF_TWO.iter().enumerate().filter(is_set);
        let mantissa = roots.fold(1 << 31, |product, (_, root)| (product * root) >> 31);
        let whole = (self.0 >> FRACTION_BITS).clamp(-64, 63);
        let scaled = (u128::from(value) * u128::from(mantissa)) << whole.max(0);
        (scaled >> (31 - whole.min(0))).try_into().unwrap_or(u64::MAX)
    }

    /// The factor between two values, whichever is larger.
    pub fn distance(self, other: Self) -> Self {
        Self((self.0 - other.0).abs())
    }

    pub fn within(self, limit: Self) -> Self {
        self.clamp(-limit, limit)
    }

    /// Of an even number, halfway between the middle two.
    pub fn median(mut values: Vec<Self>) -> Option<Self> {
        let (middle, is_even) = (values.len() / 2, values.len().is_multiple_of(2));
        let (below, &mut upper, _) =
            (!values.is_empty()).then(|| values.select_nth_unstable(middle))?;
        let lower = below.iter().max().filter(|_| is_even).unwrap_or(&upper);
        Some(Self(lower.0.midpoint(upper.0)))
    }
}

impl Add for Log2 {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Log2 {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Neg for Log2 {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl Div<i32> for Log2 {
    type Output = Self;

    fn div(self, divisor: i32) -> Self {
        Self(self.0 / divisor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_floating_point() {
        for value in (0..400).map(|step| 1.117f64.powi(step) as u64).chain([u64::MAX]) {
            let error = (value as f64).log2() * 65_536.0 - f64::from(Log2::of(value).0);
            assert!((0.0..1.01).contains(&error), "log of {value}");
        }
        for log in (-400_000..400_000).step_by(997) {
            let exact = 1e9 * (f64::from(log) / 65_536.0).exp2();
            assert!((Log2(log).scale(1_000_000_000) as f64 / exact - 1.0).abs() < 1e-6, "{log}");
        }
        assert_eq!([i32::MIN, i32::MAX].map(|log| Log2(log).scale(u32::MAX)), [0, u64::MAX]);
    }

    #[test]
    fn the_median_lies_between_the_middle_two() {
        let median = |values: &[i32]| Log2::median(values.iter().copied().map(Log2).collect());
        assert_eq!(median(&[]), None);
        assert_eq!(median(&[9, 1, 5]), Some(Log2(5)));
        assert_eq!(median(&[9, 1, 5, 7]), Some(Log2(6)));
    }
}
