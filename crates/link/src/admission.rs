//! Which of a peer's authentic datagrams are taken: none twice, and no more than its allowance.
//!
//! A serial's upper half is random for each run of its sender, and its lower half counts. Only an
//! echo of something that we sent proves a run current. Until then a datagram may be a replay, so it
//! is paid for from a small stock of trust, and never from the peer's allowance.

use crate::{
    Limiter,
    allowance::{BULK_ALLOWANCE, PEER_ALLOWANCE, RELAY_ALLOWANCE},
    timers::{PROVEN_RUN_IS_OVER_AFTER, SECOND},
};
use tokio::time::Instant;

/// Doubted datagrams taken between two proofs: more than the largest message has.
pub const TRUST: u32 = 1024;
/// Most pairs in a large network exchange fewer for hours, and need no proof.
const PROOF_DUE_AFTER: u32 = 16;
/// Those taken in a second once trust is used up, if no proven run speaks: our echoes may have no way back.
pub const TRUST_REGAINED: u32 = 100;
/// How far datagrams may overtake each other.
pub const WINDOW: u64 = 1024;

pub fn run_of(serial: u64) -> u32 {
    (serial >> 32) as u32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// Sent since its run was proven.
    Current,
    Doubted,
}

/// The allowance that pays for a current datagram.
#[derive(Clone, Copy)]
pub enum Account {
    Own,
    Relayed,
    Bulk,
}

/// The latest serials seen of one run.
#[derive(Clone)]
struct Window {
    highest: u64,
    /// A ring of bits.
    seen: [u64; WINDOW as usize / 64],
}

impl Window {
    fn at(highest: u64) -> Self {
        Self { highest, seen: Default::default() }
    }

    fn covers(&self, serial: u64) -> bool {
        run_of(serial) == run_of(self.highest)
    }

    fn slot(serial: u64) -> (usize, u64) {
        ((serial % WINDOW / 64) as usize, 1 << (serial % 64))
    }

    fn is_new(&self, serial: u64) -> bool {
        let (word, bit) = Self::slot(serial);
        serial > self.highest || (self.highest - serial < WINDOW && self.seen[word] & bit == 0)
    }

    fn insert(&mut self, serial: u64) {
        for skipped in (self.highest..serial).take(WINDOW as usize) {
            let (word, bit) = Self::slot(skipped + 1);
            self.seen[word] &= !bit;
        }
        let (word, bit) = Self::slot(serial);
        self.seen[word] |= bit;
        self.highest = self.highest.max(serial);
    }
}

struct Proven {
    window: Window,
    /// The serial of the proof. Earlier ones may have been taken before we restarted.
    since: u64,
    /// The highest of our serials that it has echoed.
    echoed: u64,
    heard: Instant,
}

#[derive(Default)]
pub struct Admission {
    proven: Option<Proven>,
    /// The last other run heard from.
    doubted: Option<Box<Window>>,
    trust_spent: u32,
    trust_regained: Option<Instant>,
    spent: Limiter,
    relayed: Limiter,
    bulk: Limiter,
}

impl Admission {
    /// Takes note that datagram `serial` echoes our datagram `ours`. False if that is old news from
    /// a run that is over.
    pub fn prove(&mut self, serial: u64, ours: u64, now: Instant) -> bool {
        match &mut self.proven {
            Some(proven) if proven.window.covers(serial) => proven.echoed = proven.echoed.max(ours),
            Some(proven) if ours <= proven.echoed => return false,
            _ => {
                let window = self.doubted.take().filter(|window| window.covers(serial));
                let window = window.map_or(Window::at(serial), |window| *window);
                self.proven = Some(Proven { window, since: serial, echoed: ours, heard: now });
                self.trust_spent = 0;
            }
        }
        true
    }

    /// `None` for a sure replay.
    pub fn age(&self, serial: u64) -> Option<Age> {
        if let Some(proven) = self.proven.as_ref().filter(|proven| proven.window.covers(serial)) {
            let age = if serial >= proven.since { Age::Current } else { Age::Doubted };
            return proven.window.is_new(serial).then_some(age);
        }
        let window = self.doubted.as_ref().filter(|window| window.covers(serial));
        window.is_none_or(|window| window.is_new(serial)).then_some(Age::Doubted)
    }

    /// Serials that are too old to be remembered count as seen.
    pub fn has_seen(&self, serial: u64) -> bool {
        self.age(serial).is_none()
    }

    /// Pays for a datagram and remembers it. False if there is nothing left to pay with.
    pub fn admit(&mut self, serial: u64, age: Age, account: Account, now: Instant) -> bool {
        let is_paid = match age {
            Age::Current => self.spend(account, 1, now),
            Age::Doubted => self.spend_trust(now),
        };
        if !is_paid {
            return false;
        }
        match (&mut self.proven, &mut self.doubted) {
            (Some(proven), _) if proven.window.covers(serial) => {
                proven.window.insert(serial);
                proven.heard = now;
            }
            (_, Some(window)) if window.covers(serial) => window.insert(serial),
            (_, doubted) => doubted.insert(Box::new(Window::at(serial))).insert(serial),
        }
        true
    }

    pub fn spend(&mut self, account: Account, datagrams: u32, now: Instant) -> bool {
        match account {
            Account::Own => self.spent.admit(datagrams, PEER_ALLOWANCE, now),
            Account::Relayed => self.relayed.admit(datagrams, RELAY_ALLOWANCE, now),
            Account::Bulk => self.bulk.admit(datagrams, BULK_ALLOWANCE, now),
        }
    }

    pub fn is_proof_due(&self) -> bool {
        self.trust_spent >= PROOF_DUE_AFTER
    }

    /// Of the proven run, if there is one.
    pub fn highest_serial(&self) -> u64 {
        let proven = self.proven.as_ref().map(|proven| &proven.window);
        proven.or(self.doubted.as_deref()).map_or(0, |window| window.highest)
    }

    fn spend_trust(&mut self, now: Instant) -> bool {
        let is_over = |proven: &Proven| now - proven.heard >= PROVEN_RUN_IS_OVER_AFTER;
        if self.proven.as_ref().is_none_or(is_over)
            && self.trust_regained.is_none_or(|at| now - at >= SECOND)
        {
            self.trust_regained = Some(now);
            self.trust_spent = self.trust_spent.saturating_sub(TRUST_REGAINED);
        }
        let is_paid = self.trust_spent < TRUST;
        self.trust_spent += u32::from(is_paid);
        is_paid
    }
}
