//! The values that a sweep gives to a scenario's keys: from lists, or by a search.

use crate::scenario::{Setting, parse_time};
use anyhow::Result;
use toml::Value;

/// A search ends when what holds and what breaks are this close.
const PRECISION: f64 = 1.05;

/// `KEY=A,B,C`
#[derive(Clone, Debug)]
pub struct Choices(Vec<Setting>);

pub fn parse_choices(text: &str) -> Result<Choices, String> {
    let (key, values) = text.split_once('=').ok_or("write it as KEY=VALUE,VALUE")?;
    Ok(Choices(values.split(',').map(|value| Setting::new(key, value)).collect()))
}

/// Every way to take one of each. The last key changes fastest.
pub fn grid(all: &[Choices]) -> Vec<Vec<Setting>> {
    all.iter().fold(vec![Vec::new()], |points, Choices(choices)| {
        let extend = |point: Vec<Setting>| {
            choices.iter().map(move |choice| [&point[..], std::slice::from_ref(choice)].concat())
        };
        points.into_iter().flat_map(extend).collect()
    })
}

/// `KEY=LIGHT..HEAVY`
#[derive(Clone, Debug)]
pub struct Load {
    key: String,
    unit: Unit,
    light: f64,
    heavy: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Unit {
    Whole,
    Decimal,
    Milliseconds,
}

pub fn parse_load(text: &str) -> Result<Load, String> {
    let form = "write it as KEY=LIGHT..HEAVY, with two numbers or two times above zero";
    let (key, range) = text.split_once('=').ok_or(form)?;
    let (light, heavy) = range.split_once("..").ok_or(form)?;
    let read = |end: &str| match Setting::new(key, end).value {
        Value::Integer(number) => Ok((Unit::Whole, number as f64)),
        Value::Float(number) => Ok((Unit::Decimal, number)),
        _ => parse_time(end.trim()).map(|time| (Unit::Milliseconds, time.as_millis() as f64)),
    };
    let ((first, light), (second, heavy)) = (read(light)?, read(heavy)?);
    let is_sound = (first == Unit::Milliseconds) == (second == Unit::Milliseconds)
        && [light, heavy].iter().all(|end| end.is_finite() && *end > 0.0);
    let unit = if first > second { first } else { second };
    is_sound.then(|| Load { key: key.into(), unit, light, heavy }).ok_or(form.into())
}

impl Load {
    fn at(&self, amount: f64) -> Setting {
        let value = match self.unit {
            Unit::Whole => format!("{amount:.0}"),
            Unit::Decimal => format!("{amount:.3}"),
            Unit::Milliseconds => format!("{amount:.0}ms"),
        };
        Setting::new(&self.key, &value)
    }

    pub fn ends(&self) -> [Setting; 2] {
        [self.light, self.heavy].map(|end| self.at(end))
    }

    /// The heaviest that `holds`, if even the lightest does. Heavy runs cost most, so the far end is
    /// tried only if all else has held.
    pub fn search(
        &self,
        mut holds: impl FnMut(&Setting) -> Result<bool>,
    ) -> Result<Option<Setting>> {
        let (mut light, mut heavy, mut best) = (self.light, self.heavy, None);
        loop {
            let middle = (light * heavy).sqrt();
            let tried = self.at(middle);
            let is_close = (light / heavy).max(heavy / light) <= PRECISION;
            if is_close || [light, heavy].iter().any(|&end| self.at(end) == tried) {
                break;
            }
            match holds(&tried)? {
                true => (light, best) = (middle, Some(tried)),
                false => heavy = middle,
            }
        }
        let [lightest, heaviest] = self.ends();
        Ok(match best {
            _ if heavy == self.heavy && holds(&heaviest)? => Some(heaviest),
            None => holds(&lightest)?.then_some(lightest),
            best => best,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(load: &str, holds: fn(&str) -> bool) -> Option<String> {
        let holds = |it: &Setting| Ok(holds(it.to_string().split_once('=').unwrap().1));
        parse_load(load).unwrap().search(holds).unwrap().map(|it| it.to_string())
    }

    #[test]
    fn a_search_finds_the_edge_in_either_direction_and_at_either_end() {
        let few = |value: &str| value.parse::<u32>().unwrap() <= 7;
        assert_eq!(found("shards=1..256", few).unwrap(), "shards=7");
        assert_eq!(found("shards=1..7", few).unwrap(), "shards=7");
        assert_eq!(found("shards=7..9", few).unwrap(), "shards=7");
        assert_eq!(found("shards=8..99", few), None);
        let slot =
            found("slot=24s..100ms", |it| parse_time(it).unwrap().as_millis() >= 2000).unwrap();
        assert!(("slot=2000ms"..="slot=2100ms").contains(&slot.as_str()), "{slot}");
        for bad in ["slot", "slot=1s", "slot=1s..4", "shards=0..4", "x=nan..1", "x=a..b"] {
            assert!(parse_load(bad).is_err(), "{bad}");
        }
    }
}
