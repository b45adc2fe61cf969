//! Maps values to positions, and picks round values to label.

use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug)]
pub struct Scale {
    is_logarithmic: bool,
    values: (f64, f64),
    positions: (f64, f64),
}

/// 1, 2, 5, 10, 20, ... from the power of ten at or below `start`.
fn round_numbers(start: f64) -> impl Iterator<Item = f64> {
    let decades = start.log10().floor() as i32..;
    decades.flat_map(|decade| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(decade)))
}

impl Scale {
    /// `values` is not empty or a single point.
    pub fn linear(values: RangeInclusive<f64>, positions: (f64, f64)) -> Self {
        Self { is_logarithmic: false, values: values.into_inner(), positions }
    }

    /// `values` also lies above zero.
    pub fn logarithmic(values: RangeInclusive<f64>, positions: (f64, f64)) -> Self {
        Self { is_logarithmic: true, ..Self::linear(values, positions) }
    }

    /// A value beyond either end is put at that end. Rounding keeps the SVG short.
    pub fn at(&self, value: f64) -> f64 {
        let warp = |value: f64| if self.is_logarithmic { value.ln() } else { value };
        let ((low, high), (start, end)) = (self.values, self.positions);
        let fraction = (warp(value.clamp(low, high)) - warp(low)) / (warp(high) - warp(low));
        ((start + fraction * (end - start)) * 10.0).round() / 10.0
    }

    /// Round values within the scale: about a dozen at most.
    pub fn ticks(&self) -> Vec<f64> {
        let (low, high) = self.values;
        let candidates: Box<dyn Iterator<Item = f64>> = if self.is_logarithmic {
            Box::new(round_numbers(low).step_by(if high / low > 1e4 { 3 } else { 1 }))
        } else {
            let least = (high - low) / 10.0;
            let step = round_numbers(least).find(|&step| step >= least).unwrap_or(least);
            Box::new((0..).map(move |count| f64::from(count) * step))
        };
        candidates.skip_while(|&tick| tick < low).take_while(|&tick| tick <= high).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_factors_are_equal_distances_and_outliers_stay_in_view() {
        let scale = Scale::logarithmic(1.0..=100.0, (0.0, 200.0));
        let positions = [0.0, 1.0, 10.0, 100.0, f64::INFINITY].map(|value| scale.at(value));
        assert_eq!(positions, [0.0, 0.0, 100.0, 200.0, 200.0]);
    }

    #[test]
    fn ticks_are_round() {
        assert_eq!(Scale::logarithmic(3.0..=60.0, (0.0, 1.0)).ticks(), [5.0, 10.0, 20.0, 50.0]);
        assert_eq!(Scale::linear(0.0..=65.0, (0.0, 1.0)).ticks().last(), Some(&60.0));
    }
}
