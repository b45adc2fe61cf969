//! Logarithms in fixed point, which come out the same on every machine.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Neg, Sub};

const FRACTION_BITS: u32 = 16;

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
