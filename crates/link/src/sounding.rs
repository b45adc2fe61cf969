//! One test of whether a short queue on this node's own line cuts its bursts off.
//!
//! A burst of full datagrams asks random peers for echoes, and then lone pings ask the same peers.
//! Chance losses, dead peers and cuts take both alike. Liars can withhold only their own echoes.

use lattice_protocol::ValidatorId;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// These fill a short queue. If none of them arrives, the line was down or full already.
const FRONT: usize = 12;
/// So many follow them, and so many lone pings.
pub const ASKED: usize = 24;
/// The shortest queue takes these.
const LONE_PER_TICK: usize = 3;
/// The burst was cut off if its tail arrived this many times less often than the lone pings.
const CUT_OFF_FROM: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Front,
    Tail,
    Lone,
}

pub struct Sounding {
    /// What is still to be sent, last first.
    unsent: Vec<(ValidatorId, Part)>,
    /// By peer and serial, with whether the echo has come.
    sent: BTreeMap<(ValidatorId, u64), (Part, bool)>,
    last_sent: Instant,
}

impl Sounding {
    /// `peers` are in a random order.
    pub fn new(peers: &[ValidatorId], now: Instant) -> Self {
        let parts = [(Part::Lone, ASKED), (Part::Tail, ASKED), (Part::Front, FRONT)];
        let pings = |(part, count)| peers.iter().cycle().take(count).map(move |&it| (it, part));
        let unsent = parts.into_iter().flat_map(pings).collect();
        Self { unsent, sent: BTreeMap::new(), last_sent: now }
    }

    /// What leaves on this tick, all at once.
    pub fn next_pings(&mut self) -> Vec<(ValidatorId, Part)> {
        let count = if self.sent.is_empty() { FRONT + ASKED } else { LONE_PER_TICK };
        self.unsent.drain(self.unsent.len().saturating_sub(count)..).rev().collect()
    }

    pub fn sent(&mut self, peer: ValidatorId, serial: u64, part: Part, now: Instant) {
        self.sent.insert((peer, serial), (part, false));
        self.last_sent = now;
    }

    /// Returns whether the echo is for one of its pings.
    pub fn echoed(&mut self, peer: ValidatorId, serial: u64) -> bool {
        self.sent.get_mut(&(peer, serial)).map(|(_, has_arrived)| *has_arrived = true).is_some()
    }

    pub fn is_over(&self, patience: Duration, now: Instant) -> bool {
        self.unsent.is_empty() && now >= self.last_sent + patience
    }

    fn arrived(&self, part: Part) -> usize {
        self.sent.values().filter(|&&fate| fate == (part, true)).count()
    }

    pub fn was_cut_off(&self) -> bool {
        self.arrived(Part::Front) > 0
            && self.arrived(Part::Lone) >= CUT_OFF_FROM * self.arrived(Part::Tail).max(1)
    }

    /// How often an echo comes when the line has room.
    pub fn usual_share(&self) -> f64 {
        self.arrived(Part::Lone) as f64 / ASKED as f64
    }
}
