//! Values that check their own range while they are read, so that an error has their line.

pub use lattice_wording::time::{Period, Time, parse_period, parse_time, period, write_period};

use lattice_wording::time::time_text;
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use std::ops::RangeInclusive;

fn signed_seconds<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    let text = time_text(input)?;
    let sign = if text.starts_with('-') { -1.0 } else { 1.0 };
    let size = humantime::parse_duration(text.strip_prefix(['-', '+']).unwrap_or(&text));
    let advice = |cause| format!("{text:?} is not an offset like \"90s\" or \"-1h\": {cause}");
    Ok(sign * size.map_err(|cause| D::Error::custom(advice(cause)))?.as_secs_f64())
}

fn within<'de, D: Deserializer<'de>>(
    input: D,
    range: RangeInclusive<f64>,
) -> Result<f64, D::Error> {
    let number = f64::deserialize(input)?;
    if !range.contains(&number) {
        let (low, high) = range.into_inner();
        return Err(D::Error::custom(format!("{number} is not from {low} to {high}")));
    }
    Ok(number)
}

pub fn spread<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 1.0..=100.0)
}

pub fn slowdown<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 1.0..=4.0)
}

pub fn core_share<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.1..=1.0)
}

pub fn log_sd<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.0..=2.0)
}

pub fn skew<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.0..=10.0)
}

fn rate<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.0..=100_000.0)
}

fn multiplier<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.001..=1000.0)
}

pub fn fraction<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.0..=1.0)
}

/// A line that loses more is as good as cut, which the audit learns only from an event.
pub fn line_loss<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.0..=0.9)
}

fn megabits<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    within(input, 0.1..=100_000.0)
}

/// Each second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Mbit(#[serde(deserialize_with = "megabits")] pub f64);

#[derive(Clone, Copy, Deserialize)]
#[serde(transparent)]
pub struct Offset(#[serde(deserialize_with = "signed_seconds")] pub f64);

#[derive(Clone, Copy, Deserialize)]
#[serde(transparent)]
pub struct Rate(#[serde(deserialize_with = "rate")] pub f64);

#[derive(Clone, Copy, Deserialize)]
#[serde(transparent)]
pub struct Multiplier(#[serde(deserialize_with = "multiplier")] pub f64);

#[derive(Clone, Copy, Deserialize)]
#[serde(transparent)]
pub struct Fraction(#[serde(deserialize_with = "fraction")] pub f64);
