//! Where each validator stands, and what its uplink carries. Runs and simulations both go by this.

use crate::scenario::{Mbit, Scenario};
use lattice_protocol::ValidatorId;
use rand::seq::SliceRandom;
use std::{collections::BTreeMap, time::Duration};

/// What Ethernet, IPv4 and UDP add to a datagram. A line's rate includes it.
pub const PACKET_HEADER_BYTES: usize = 42;

#[derive(Clone, Debug, PartialEq)]
pub struct PlannedLines {
    /// By validator: its site's index.
    sites: Vec<usize>,
    /// By validator. `None` has no limit.
    uplinks: Vec<Option<Uplink>>,
    /// Half of the round trip, from each site to each.
    delays: Vec<Vec<Duration>>,
    /// The share of datagrams that are lost on any path.
    pub loss: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Uplink {
    pub bytes_per_s: f64,
    /// It drops a datagram that would wait for longer.
    pub queue: Duration,
}

impl PlannedLines {
    /// `groups` includes the sites. A scenario without lines gets perfect ones.
    pub(super) fn new(scenario: &Scenario, groups: &BTreeMap<String, Vec<ValidatorId>>) -> Self {
        let mut sites = vec![0; scenario.rules.validators.into()];
        for (index, name) in scenario.sites.keys().enumerate() {
            groups[name].iter().for_each(|&member| sites[usize::from(member)] = index);
        }
        let (uplinks, loss) = (uplinks(scenario, groups), scenario.lines.unwrap_or_default().loss);
        Self { sites, uplinks, delays: delays(scenario), loss }
    }

    pub fn uplink(&self, validator: ValidatorId) -> Option<Uplink> {
        self.uplinks[usize::from(validator)]
    }

    /// How long a datagram travels once it has left the uplink.
    pub fn delay(&self, from: ValidatorId, to: ValidatorId) -> Duration {
        self.delays[self.sites[usize::from(from)]][self.sites[usize::from(to)]]
    }
}

/// Each site's members, sorted. They are drawn apart from the groups, so every site has its share of each.
pub(super) fn fill_sites(scenario: &Scenario) -> BTreeMap<String, Vec<ValidatorId>> {
    let mut all = Vec::from_iter(0..scenario.rules.validators);
    all.shuffle(&mut scenario.rng("sites", 0));
    let total: usize = scenario.sites.values().map(|site| usize::from(site.weight.get())).sum();
    let (mut sites, mut weight_so_far) = (BTreeMap::new(), 0);
    for (name, site) in &scenario.sites {
        let first = all.len() * weight_so_far / total;
        weight_so_far += usize::from(site.weight.get());
        let mut members = all[first..all.len() * weight_so_far / total].to_vec();
        members.sort();
        sites.insert(name.clone(), members);
    }
    sites
}

fn delays(scenario: &Scenario) -> Vec<Vec<Duration>> {
    let within = scenario.lines.map_or(Duration::ZERO, |lines| lines.round_trip.0);
    if scenario.sites.is_empty() {
        return vec![vec![within / 2]];
    }
    let given = |from: &String, to: &String| scenario.sites[from].round_trips.get(to);
    let delay = |from, to| given(from, to).or(given(to, from)).map_or(within, |trip| trip.0) / 2;
    let names = || scenario.sites.keys();
    names().map(|from| names().map(|to| delay(from, to)).collect()).collect()
}

/// A range is covered in even steps of the logarithm, so that even four validators have both ends.
fn uplinks(
    scenario: &Scenario,
    groups: &BTreeMap<String, Vec<ValidatorId>>,
) -> Vec<Option<Uplink>> {
    let (lines, last) = (scenario.lines.unwrap_or_default(), scenario.rules.validators - 1);
    let uplink = |Mbit(mbit)| Uplink { bytes_per_s: mbit * 1e6 / 8.0, queue: lines.queue.0 };
    let at_rank = |rank| {
        let Mbit(least) = lines.uplink_mbit?;
        let times = lines.most_uplink_mbit.map_or(1.0, |Mbit(most)| most / least);
        Some(uplink(Mbit(least * times.powf(f64::from(rank) / f64::from(last)))))
    };
    let mut uplinks = Vec::from_iter((0..=last).map(at_rank));
    uplinks.shuffle(&mut scenario.rng("uplinks", 0));
    for (name, group) in &scenario.groups {
        for &member in &groups[name] {
            let own = &mut uplinks[usize::from(member)];
            *own = group.uplink_mbit.map(uplink).or(*own);
        }
    }
    uplinks
}
