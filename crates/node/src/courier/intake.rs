//! Puts handovers together from their parts, checks them, and adds them to the node's succession.

use super::{forgers::Forgers, letter::Sender, parts::Part};
use crate::{histories::is_ruled_out, peer::Peer, timers::HANDOVERS_AWAITED_FOR};
use lattice_ordering::{Ballot, opening_after};
use lattice_protocol::{Digest, Handover, era_of};
use lattice_store::{StoreError, StoredSuccession};
use tokio::time::Instant;

/// More than a burst holds. A peer that never ends one cannot fill the memory.
const MOST_UNCHECKED_PARTS: usize = 16_384;

/// A proven sender, and the latest era that it claims to know.
#[derive(Clone, Copy)]
pub struct Supplier {
    pub sender: Sender,
    pub era: u64,
}

/// The next handover as far as it has come.
struct Partial {
    handover: Handover,
    /// The digest of all its changes, and of those that are still due.
    changes: Digest,
    due: Digest,
}

/// What one peer has sent after a true handover. Certificates are checked far sooner together.
struct Unchecked {
    from: Supplier,
    handovers: Vec<Handover>,
    parts: usize,
}

pub struct Intake {
    known: StoredSuccession,
    repairs: u64,
    /// That of the newest batch that the node knows to be notarized.
    pub newest: Option<Ballot>,
    /// A true handover, without its changes, that the node's own history has passed by.
    pub rival: Option<(Peer, Handover)>,
    pub forgers: Forgers,
    unchecked: Option<Unchecked>,
    /// It follows the unchecked ones. While there are none, it is true.
    partial: Option<Partial>,
    /// From whom more is expected, and until when.
    expecting: Option<(Sender, Instant)>,
}

impl Intake {
    pub fn new(known: StoredSuccession) -> Self {
        let (newest, rival, forgers, unchecked, partial, expecting) = <_>::default();
        let repairs = known.known().is_cut_short.into();
        Self { known, repairs, newest, rival, forgers, unchecked, partial, expecting }
    }

    pub fn known(&self) -> &StoredSuccession {
        &self.known
    }

    pub fn era(&self) -> u64 {
        self.known.current().era()
    }

    pub fn repairs(&self) -> u64 {
        self.repairs
    }

    pub fn settled(&mut self, now: Instant) -> Result<Option<&StoredSuccession>, StoreError> {
        if self.expected(now).is_none() {
            self.check(now);
        }
        let (is_settled, era) = (self.expected(now).is_none(), self.era());
        self.repairs += u64::from(self.known.repair()?);
        if self.known.should_save() {
            tracing::info!(era, "fetching handovers");
        }
        if is_settled || self.known.should_save() {
            self.known.save()?;
        }
        if self.era() != era {
            (self.unchecked, self.partial) = (None, None);
        }
        Ok(is_settled.then_some(&self.known))
    }

    /// The peer that has lately sent something true, and has more.
    pub fn expected(&self, now: Instant) -> Option<Sender> {
        self.expecting.filter(|&(_, until)| now < until).map(|(sender, _)| sender)
    }

    /// Takes one that is known to be true. Nothing happens if it is not the next.
    pub fn add(&mut self, handover: Handover) {
        if self.known.push_checked(handover).is_ok() {
            (self.unchecked, self.partial) = (None, None);
        }
    }

    /// Takes a line of them whose certificates are true, if it begins with the next and is of this history.
    pub fn take_checked(&mut self, handovers: Vec<Handover>) {
        for handover in handovers {
            if handover.era() != self.era() || is_ruled_out(self.known.first(), &handover) {
                return;
            }
            (self.unchecked, self.partial) = (None, None);
            if self.is_passed_by(&handover) {
                return;
            }
            self.add(handover);
        }
    }

    /// The era and the part to ask `peer` for. Only their own sender is asked to go on from unchecked ones.
    pub fn wanted_of(&self, peer: Peer) -> (u64, u32) {
        let next_part = self.partial.as_ref().map_or(0, |it| 1 + it.handover.changes.len() as u32);
        match &self.unchecked {
            Some(run) if run.from.sender.peer != peer => (self.era(), 0),
            _ => (self.next_era(), next_part),
        }
    }

    /// Whose handover it lacks, if the unchecked ones are true.
    fn next_era(&self) -> u64 {
        self.era() + self.unchecked.as_ref().map_or(0, |run| run.handovers.len() as u64)
    }

    /// Returns whether any was the one that came next.
    pub fn take(&mut self, from: Supplier, parts: Vec<Part>, now: Instant) -> bool {
        let is_due = |run: &Unchecked| {
            run.from.sender.peer != from.sender.peer || run.parts >= MOST_UNCHECKED_PARTS
        };
        if self.unchecked.as_ref().is_some_and(is_due) {
            self.check(now);
        }
        let mut is_news = false;
        for part in parts {
            if self.fits(from.sender.peer, part, now) {
                is_news = true;
                self.note_progress(from, now);
            }
        }
        is_news
    }

    /// Adds the part if it comes next.
    fn fits(&mut self, peer: Peer, part: Part, now: Instant) -> bool {
        let next_era = self.next_era();
        match (part, &mut self.partial) {
            (Part::Head(head, changes), None)
                if head.era() == next_era && self.forgers.is_worth_a_check(peer, now) =>
            {
                let handover = Handover { changes: Vec::new(), ..head };
                // The anchor has settled that conflict, so it is no news of a fork.
                if is_ruled_out(self.known.first(), &handover) {
                    return false;
                }
                if self.is_passed_by(&handover) {
                    self.forgers.note(peer, now);
                    let is_true = handover.verify_head(self.known.current(), changes).is_ok();
                    self.rival = is_true.then_some((peer, handover)).or(self.rival.take());
                    return false;
                }
                self.partial = Some(Partial { handover, changes, due: changes });
                self.unchecked.is_some() || self.check_partial(peer, now)
            }
            (Part::Change(change, rest), Some(Partial { handover, due, .. }))
                if change.digest_before(&rest) == *due =>
            {
                handover.changes.push(change);
                *due = rest;
                true
            }
            _ => false,
        }
    }

    fn note_progress(&mut self, from: Supplier, now: Instant) {
        let whole = self.partial.take_if(|it| it.due == Digest::default()).map(|it| it.handover);
        if let Some(run) = &mut self.unchecked {
            run.handovers.extend(whole);
            run.parts += 1;
            return;
        }
        if let Some(whole) = whole {
            self.add(whole);
            self.unchecked = Some(Unchecked { from, handovers: Vec::new(), parts: 0 });
        }
        self.expect(from, now);
    }

    /// No other batch is notarized after the last of an era, and none before the era opens. So this
    /// handover is of a rival history.
    fn is_passed_by(&self, handover: &Handover) -> bool {
        let is_later = |newest: Ballot| {
            era_of(newest.view) == handover.era()
                && newest.view > handover.view
                && newest.header != handover.header.digest()
        };
        let unchecked = self.unchecked.as_ref().and_then(|run| run.handovers.last());
        let before = unchecked.or(self.known.last());
        self.newest.is_some_and(is_later)
            || before.is_some_and(|before| handover.view < opening_after(&before.header))
    }

    /// Leaves only what is true.
    pub fn check(&mut self, now: Instant) {
        let Some(Unchecked { from, handovers, .. }) = self.unchecked.take() else { return };
        let before = self.era();
        if self.known.extend(handovers).is_err() {
            self.partial = None;
            self.forgers.note(from.sender.peer, now);
        }
        if self.check_partial(from.sender.peer, now) || self.era() > before {
            self.expect(from, now);
        }
    }

    /// Something true and new has come.
    fn expect(&mut self, Supplier { sender, era }: Supplier, now: Instant) {
        self.expecting = (era > self.era()).then_some((sender, now + HANDOVERS_AWAITED_FOR));
    }

    /// Returns whether there is one, and it is true.
    fn check_partial(&mut self, from: Peer, now: Instant) -> bool {
        let committee = self.known.current();
        let is_forged = |it: &mut Partial| it.handover.verify_head(committee, it.changes).is_err();
        if self.partial.take_if(is_forged).is_some() {
            self.forgers.note(from, now);
        }
        self.partial.is_some()
    }
}
