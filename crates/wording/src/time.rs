//! Times with their units, on a command line or in TOML.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::time::Duration;

const LONGEST: Duration = Duration::from_secs(7 * 24 * 3600);

/// Reads a time such as `300ms` or `1h`.
pub fn parse_time(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(&text.to_ascii_lowercase()) {
        Ok(time) if time <= LONGEST => Ok(time),
        Ok(_) => Err(format!("{text:?} is longer than a week")),
        Err(cause) => Err(format!("{text:?} is not a time like \"300ms\" or \"1h\": {cause}")),
    }
}

/// Reads a time above zero.
pub fn parse_period(text: &str) -> Result<Duration, String> {
    let time = parse_time(text)?;
    (time >= Duration::from_millis(1)).then_some(time).ok_or("it must be at least 1ms".into())
}

/// Takes any TOML value, so that a bare number gets the advice to add a unit.
pub fn time_text<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    match toml::Value::deserialize(input)? {
        toml::Value::String(text) => Ok(text),
        other => Err(D::Error::custom(format!("{other} is not a time like \"300ms\" or \"1h\""))),
    }
}

pub fn period<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
    parse_period(&time_text(input)?).map_err(D::Error::custom)
}

pub fn write_period<S: Serializer>(time: &Duration, output: S) -> Result<S::Ok, S::Error> {
    output.collect_str(&humantime::format_duration(*time))
}

fn time<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
    parse_time(&time_text(input)?).map_err(D::Error::custom)
}

#[derive(Clone, Copy, Deserialize)]
#[serde(transparent)]
pub struct Time(#[serde(deserialize_with = "time")] pub Duration);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Period(
    #[serde(deserialize_with = "period", serialize_with = "write_period")] pub Duration,
);
