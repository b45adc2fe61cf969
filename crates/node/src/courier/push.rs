//! Gets a move to a node that has missed it.
//!
//! That node calls the old address, so the one that has moved never hears it, and knows neither its
//! token nor its era. It therefore sends, unasked and slowly, the handovers that lead up to its move.
//! They prove themselves, and nothing answers them, so no address is taken on anyone's word.

use super::{Caller, Content, Courier, ENVELOPE_BYTES, Part, Partial, Token, encoded, parts_of};
use crate::timers::{FORGER_IGNORED_FOR, SECOND, TICK};
use lattice_ordering::{DATAGRAM_BYTES, Socket};
use lattice_protocol::{Digest, Handover, ValidatorId};
use rand::seq::IteratorRandom;
use std::collections::VecDeque;
use tokio::time::Instant;

/// One pass begins this many handovers before the move's end, and each further one so many times
/// as far back, up to the genesis. They take turns, so a node that is little behind waits little.
const DEPTH_FACTOR: u64 = 8;
/// If all validators have moved, they together send this many a second while the log moves, and
/// while it stands still.
const DATAGRAMS_FOR_ALL: [u32; 2] = [10, 2000];
/// Anyone can send a head that costs a pairing and brings nothing. A node that only listens has
/// time for the second number.
const MOST_VAIN_CHECKS_A_SECOND: [usize; 2] = [8, 256];

/// When the last second's were made.
#[derive(Default)]
pub struct VainChecks(VecDeque<Instant>);

impl VainChecks {
    pub fn allow_one(&mut self, is_listening: bool, now: Instant) -> bool {
        self.0.retain(|&at| now - at < SECOND);
        self.0.len() < MOST_VAIN_CHECKS_A_SECOND[usize::from(is_listening)]
    }

    pub fn note(&mut self, now: Instant) {
        self.0.push_back(now);
    }
}

/// The handovers from one era up to the move, on their way to one peer.
struct Pass {
    first_era: u64,
    /// With the era and the part that it gets next.
    under_way: Option<(ValidatorId, u64, usize)>,
}

#[derive(Default)]
pub struct Pushing {
    /// The era that this node's last move began.
    moved_in: u64,
    /// Empty for a node that has never moved.
    passes: VecDeque<Pass>,
    pushed: Option<Instant>,
    vain_checks: VainChecks,
    /// When it last reported a pushed handover of a lost history, which keeps coming.
    rival_reported: Option<Instant>,
}

fn passes_up_to(era: u64) -> VecDeque<Pass> {
    let depths = std::iter::successors((era > 0).then_some(2), |&depth| {
        (depth < era).then(|| depth.saturating_mul(DEPTH_FACTOR))
    });
    depths.map(|depth| Pass { first_era: era.saturating_sub(depth), under_way: None }).collect()
}

impl Courier {
    /// Sends at most one datagram, to a peer that `may_be_behind`. Call it on every tick.
    pub fn push(
        &mut self,
        may_be_behind: impl Fn(ValidatorId) -> bool,
        is_urgent: bool,
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        let (Caller::Seat(me) | Caller::Recalling(_, me)) = self.me else { return };
        self.moves.read_on(&self.succession);
        let moved_in = self.moves.last_of(me);
        if self.pushing.moved_in != moved_in {
            (self.pushing.moved_in, self.pushing.passes) = (moved_in, passes_up_to(moved_in));
        }
        let share = SECOND * self.validators().into() / DATAGRAMS_FOR_ALL[usize::from(is_urgent)];
        let gap = share.max(if is_urgent { TICK } else { SECOND }) - TICK / 2;
        if self.pushing.pushed.is_some_and(|at| now - at < gap) {
            return;
        }
        let Some(mut pass) = self.pushing.passes.pop_front() else { return };
        let next = pass.under_way.take().filter(|&(peer, ..)| may_be_behind(peer)).or_else(|| {
            let peers = (0..self.validators()).filter(|&peer| peer != me && may_be_behind(peer));
            Some((peers.choose(&mut self.rng)?, pass.first_era, 0))
        });
        if let Some((peer, era, part)) = next {
            let (parts, rest) = self.datagram_of_parts(era, part);
            pass.under_way = rest.map(|(era, part)| (peer, era, part));
            self.pushing.pushed = Some(now);
            let content = Content::Parts { parts, ends_burst: None };
            self.send((&peer.into(), Token::default()), content, socket);
        }
        self.pushing.passes.push_back(pass);
    }

    /// As many as fit, from this one on, and the era and number of the first that does not.
    fn datagram_of_parts(&self, era: u64, part: usize) -> (Vec<Part>, Option<(u64, usize)>) {
        let handovers = self.succession.handovers(era..self.pushing.moved_in).map_while(Result::ok);
        let numbered = (era..).zip(handovers).flat_map(|(era, handover)| {
            parts_of(&handover).into_iter().enumerate().map(move |(at, part)| ((era, at), part))
        });
        let (mut parts, mut bytes) = (Vec::new(), ENVELOPE_BYTES);
        for (place, part) in numbered.skip(part) {
            bytes += encoded(&part).len();
            if bytes > DATAGRAM_BYTES && !parts.is_empty() {
                return (parts, Some(place));
            }
            parts.push(part);
        }
        (parts, None)
    }

    /// Anyone may have sent them, so each head is checked at once, and nothing is held against `peer`.
    pub(super) fn take_pushed(
        &mut self,
        (peer, era): (ValidatorId, u64),
        parts: Vec<Part>,
        now: Instant,
    ) {
        for part in parts {
            let own_era = self.era();
            match (part, &mut self.partial) {
                (Part::Head(head, changes), None) if head.era() == own_era => {
                    let handover = Handover { changes: Vec::new(), ..head };
                    if !self.is_pushed_head_next(peer, &handover, changes, now) {
                        return;
                    }
                    self.partial = Some(Partial { handover, changes, due: changes });
                }
                (Part::Change(change, rest), Some(Partial { handover, due, .. }))
                    if change.digest_before(&rest) == *due =>
                {
                    handover.changes.push(change);
                    *due = rest;
                }
                _ => continue,
            }
            if let Some(whole) = self.partial.take_if(|it| it.due == Digest::default()) {
                self.add(whole.handover);
            }
            self.expect(peer, era, now);
        }
    }

    fn is_pushed_head_next(
        &mut self,
        peer: ValidatorId,
        head: &Handover,
        changes: Digest,
        now: Instant,
    ) -> bool {
        if !self.pushing.vain_checks.allow_one(self.is_listening, now) {
            return false;
        }
        let is_true = head.verify_head(self.succession.current(), changes).is_ok();
        if is_true && !self.is_passed_by(head) {
            return true;
        }
        self.pushing.vain_checks.note(now);
        if is_true && self.pushing.rival_reported.is_none_or(|at| now - at >= FORGER_IGNORED_FOR) {
            self.pushing.rival_reported = Some(now);
            self.rival = Some((peer, head.clone()));
        }
        false
    }
}
