//! What others say about where relays lead. It is all hearsay until an echo comes back.

use super::Path;
use crate::timers::WAY_KEPT_FOR;
use lattice_protocol::{Signers, ValidatorId};
use rand::{Rng, seq::IteratorRandom};
use tokio::time::Instant;

const MAX_WAYS: usize = 48;

pub struct Way {
    pub relays: Path,
    /// Whom the last relay is said to reach.
    ends: Signers,
    /// Former ends that did not answer. The fault may have been on their way back.
    refuted: Signers,
    /// The last check of it, for whichever end, was answered.
    pub is_proven: bool,
    /// This node came upon it by asking at random. Other ways spread from node to node, so the first
    /// few to be found would carry the second copies of all.
    pub is_own_find: bool,
    mentioned: Instant,
}

#[derive(Default)]
pub struct Ways(Vec<Way>);

impl Ways {
    /// Returns the way, which may have been known.
    pub fn add(&mut self, relays: &[ValidatorId], ends: &[ValidatorId], now: Instant) -> &mut Way {
        let index = self.0.iter().position(|way| way.relays == relays).unwrap_or_else(|| {
            if self.0.len() == MAX_WAYS {
                let worth = |&index: &usize| (self.0[index].is_proven, self.0[index].mentioned);
                self.0.swap_remove((0..MAX_WAYS).min_by_key(worth).expect("it is full"));
            }
            let (relays, (ends, refuted)) = (relays.to_vec(), Default::default());
            self.0.push(Way {
                relays,
                ends,
                refuted,
                is_proven: false,
                is_own_find: false,
                mentioned: now,
            });
            self.0.len() - 1
        });
        let way = &mut self.0[index];
        ends.iter().for_each(|&end| _ = way.ends.insert(end));
        way.mentioned = now;
        way
    }

    /// The way to its last relay is proven too, so that this one can be asked.
    pub fn prove(&mut self, relays: &[ValidatorId], end: ValidatorId, now: Instant) {
        self.add(relays, &[end], now).is_proven = true;
        if let [before @ .., gate] = relays
            && !before.is_empty()
        {
            self.add(before, &[*gate], now).is_proven = true;
        }
    }

    pub fn refute(&mut self, relays: &[ValidatorId], end: ValidatorId) {
        if let Some(way) = self.0.iter_mut().find(|way| way.relays == relays) {
            way.ends = way.ends.iter().filter(|&other| other != end).collect();
            way.refuted.insert(end);
            way.is_proven = false;
        }
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|way| now - way.mentioned < WAY_KEPT_FOR);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Path) -> bool) {
        self.0.retain(|way| is_kept(&way.relays));
    }

    pub fn to(&self, end: ValidatorId) -> impl Iterator<Item = &Way> {
        self.0.iter().filter(move |way| way.ends.contains(end))
    }

    /// One of the ways that work and that this node has found by itself.
    pub fn own_find(&self, rng: &mut impl Rng) -> Option<&Way> {
        self.0.iter().filter(|way| way.is_proven && way.is_own_find).choose(rng)
    }

    /// Any way that was ever said to lead to `end`.
    pub fn guess(&self, end: ValidatorId, rng: &mut impl Rng) -> Option<Path> {
        let ways = self.0.iter().filter(|way| way.ends.contains(end) || way.refuted.contains(end));
        ways.choose(rng).map(|way| way.relays.clone())
    }

    pub fn any(&self, rng: &mut impl Rng) -> Option<(Path, Signers)> {
        self.0.iter().choose(rng).map(|way| (way.relays.clone(), way.ends.clone()))
    }

    /// The last relay of some way that works. It knows best who lies beyond.
    pub fn any_gate(&self, rng: &mut impl Rng) -> Option<ValidatorId> {
        self.0.iter().filter(|way| way.is_proven).choose(rng)?.relays.last().copied()
    }
}
