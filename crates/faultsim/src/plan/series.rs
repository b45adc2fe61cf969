//! Draws outages in a row, each soon after the last one's hold or inside it. What one leaves undone
//! is the next one's backlog.

use super::{Aftermath, Crash, Fault, Moment, Plan, Style, draw_hosts, faults::Draw};
use crate::{Millis, Rng, keys::quorum_of};
use lattice_protocol::PROTOCOL_VERSION;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use std::ops::Range;

pub const SERIES_SEEDS: Range<u64> = 50_000_000..51_000_000;
const SIZES: [u16; 5] = [4, 4, 7, 7, 10];
const SPELLS: [Millis; 7] = [200, 1000, 3000, 6000, 10_000, 15_000, 25_000];
/// From a restart of all until they are ready.
const HOLD: Millis = 33_000;
/// Three blocks a second, which give each lane the work that it has among 900 with 40 shards.
const BUSY: &str = "traffic = { work = '100ms', hot_shards = 2, hot_slot = '700ms' }";

impl Plan {
    pub(super) fn series(seed: u64) -> Self {
        let rng = &mut Rng::seed_from_u64(seed);
        let (style, validators) = (Style::Series, *SIZES.choose(rng).expect("sizes"));
        let hosts = draw_hosts(style, validators, rng);
        let up = if rng.random() { hosts.len() } else { quorum_of(validators) };
        let healed = (0..hosts.len()).sample(rng, up);
        let mut draw = Draw::new(&hosts, validators, rng);
        draw.add(Fault::Weather(draw.fair));
        let mut ready_at = 15_000;
        for _ in 0..draw.rng.random_range(2..=5) {
            let from = if draw.rng.random_bool(0.7) { ready_at } else { draw.at.max(15_000) };
            draw.at = from + draw.rng.random_range(100..8000);
            ready_at = draw.outage_of_a_series();
        }
        let (heal_at, faults, version) = (draw.at, draw.in_order(), PROTOCOL_VERSION);
        let calm = Self::calm(validators);
        let plan = Self { seed, style, hosts, faults, heal_at, healed, version, ..calm };
        let plan = if rng.random() { plan.with_reforms() } else { plan };
        plan.with_traffic(rng.random::<bool>().then_some(BUSY))
    }
}

impl Draw<'_> {
    /// Moves on to its end, and returns about when all are ready again.
    fn outage_of_a_series(&mut self) -> Millis {
        let (all, lasts) = (0..self.hosts.len(), self.pick(&SPELLS));
        let count = self.pick(&[all.len(), all.len() - quorum_of(self.validators) + 1]);
        let struck = all.clone().sample(self.rng, count);
        if count < all.len() && self.rng.random() {
            let pairs = all.clone().flat_map(|from| all.clone().map(move |to| (from, to)));
            let cut = pairs.filter(|(a, b)| struck.contains(a) != struck.contains(b)).collect();
            self.add(Fault::Partition { cut, lasts });
        } else {
            let aftermath = self.pick(&[Aftermath::Kill, Aftermath::PowerCut]);
            let crash = Crash { moment: Moment::Now, aftermath, down_for: lasts };
            struck.into_iter().for_each(|machine| self.add(Fault::Crash(machine, crash)));
        }
        self.at += lasts;
        self.at + if count == all.len() { HOLD } else { 1000 }
    }
}
