//! The network between validators: their uplinks, and the sites at which they stand.

use super::{
    VERDICT_LIMIT,
    values::{self, Mbit, Period},
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZeroU16, time::Duration};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Lines {
    /// `None` for no limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_mbit: Option<Mbit>,
    /// If given, uplinks range from `uplink_mbit` to this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub most_uplink_mbit: Option<Mbit>,
    /// An uplink drops a datagram that would wait for longer.
    pub queue: Period,
    /// The share of datagrams that are lost on any path.
    #[serde(deserialize_with = "values::line_loss")]
    pub loss: f64,
    /// Between two validators of one site.
    pub round_trip: Period,
}

impl Default for Lines {
    fn default() -> Self {
        Self {
            uplink_mbit: None,
            most_uplink_mbit: None,
            queue: Period(Duration::from_millis(20)),
            loss: 0.0,
            round_trip: Period(Duration::from_millis(1)),
        }
    }
}

impl Lines {
    pub(super) fn check(&self) -> Result<(), String> {
        check_length(self.round_trip)?;
        match (self.uplink_mbit, self.most_uplink_mbit) {
            (None, Some(_)) => Err("`most_uplink_mbit` needs `uplink_mbit`".into()),
            (Some(least), Some(most)) if most.0 < least.0 => {
                Err("`most_uplink_mbit` must be at least `uplink_mbit`".into())
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Site {
    /// Sites share the validators in proportion to this.
    pub weight: NonZeroU16,
    /// To other sites, by name. One site of each pair gives it.
    pub round_trips: BTreeMap<String, Period>,
}

impl Default for Site {
    fn default() -> Self {
        Self { weight: NonZeroU16::MIN, round_trips: BTreeMap::new() }
    }
}

/// With a longer one no verdict could come in time, and a simulation would run on until the first did.
fn check_length(Period(round_trip): Period) -> Result<(), String> {
    match round_trip <= VERDICT_LIMIT {
        true => Ok(()),
        false => Err(format!("a round trip must be at most {VERDICT_LIMIT:?}")),
    }
}

/// Checks the round trips between the site `name` and the others.
pub(super) fn check_round_trips(name: &str, sites: &BTreeMap<String, Site>) -> Result<(), String> {
    let given = &sites[name].round_trips;
    given.values().copied().try_for_each(check_length)?;
    if let Some(stranger) = given.keys().find(|&to| to == name || !sites.contains_key(to)) {
        return Err(format!("`round_trips` names {stranger:?}, which is no other site"));
    }
    for (other, site) in sites.iter().filter(|(other, _)| *other != name) {
        match (given.get(other), site.round_trips.get(name)) {
            (None, None) => return Err(format!("no round trip is given to {other:?}")),
            (Some(there), Some(back)) if there != back => {
                return Err(format!("{other:?} gives another round trip to this site"));
            }
            _ => {}
        }
    }
    Ok(())
}
