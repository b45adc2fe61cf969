//! Who leads this term and the next: whoever has shown the best [`Ticket`].
//!
//! Nodes may disagree, if a faulty holder shows its ticket to only some. That costs the term,
//! which the holder had won and could have wasted anyway.

use crate::{
    Ticket,
    timers::{TICKET_SHOWN_EVERY, WAIT_PER_RANK},
};
use lattice_protocol::{Committee, Digest, Secret, ValidatorId};
use std::collections::BTreeMap;
use tokio::time::Instant;

#[derive(Default)]
struct Draw {
    best: Option<Ticket>,
    /// Whose ticket was the best when its holder last showed it to us, and when that was.
    shown: Option<(ValidatorId, Instant)>,
    own: Option<Candidacy>,
    is_drawn: bool,
    /// Most validators have shown that they know of no better ticket than this node's.
    is_acclaimed: bool,
}

struct Candidacy {
    ticket: Ticket,
    show_at: Instant,
    first_shown: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum TicketRank {
    /// With the copy that was checked.
    Best(Ticket),
    Beaten(Ticket),
    Forged,
    /// The era's seed is not known yet.
    Unknown,
}

pub struct Lottery {
    seed: Option<Digest>,
    terms: BTreeMap<u64, Draw>,
}

impl Lottery {
    /// The first era's seed is the network's id, which covers all its keys.
    pub fn new(committee: &Committee) -> Self {
        Self { seed: (committee.era() == 0).then(|| *committee.id()), terms: BTreeMap::new() }
    }

    pub fn set_seed(&mut self, seed: Digest) {
        self.seed.get_or_insert(seed);
    }

    pub fn best(&self, term: u64) -> Option<Ticket> {
        self.terms.get(&term)?.best
    }

    /// This node's ticket and when it first showed it, if it knows of none better.
    pub fn won(&self, term: u64) -> Option<(Ticket, Instant)> {
        let Draw { best, own, .. } = self.terms.get(&term)?;
        let own = own.as_ref().filter(|own| Some(own.ticket) == *best)?;
        Some((own.ticket, own.first_shown?))
    }

    pub fn note_acclaim(&mut self, term: u64) {
        self.terms.entry(term).or_default().is_acclaimed = true;
    }

    pub fn is_acclaimed(&self, term: u64) -> bool {
        self.terms.get(&term).is_some_and(|draw| draw.is_acclaimed)
    }

    /// The holder of the best ticket has shown it.
    pub fn note_shown(&mut self, ticket: Ticket, now: Instant) {
        self.terms.entry(ticket.term).or_default().shown = Some((ticket.holder, now));
    }

    /// When the winner should have shown its ticket again.
    pub fn next_showing(&self, term: u64) -> Option<Instant> {
        let Draw { best, shown, .. } = self.terms.get(&term)?;
        let (holder, at) = (*shown)?;
        (holder == best.as_ref()?.holder).then_some(at + TICKET_SHOWN_EVERY)
    }

    pub fn forget_before(&mut self, term: u64) {
        self.terms = self.terms.split_off(&term);
    }

    pub fn offer(&mut self, ticket: Ticket, committee: &Committee) -> TicketRank {
        let Some(seed) = self.seed else { return TicketRank::Unknown };
        let best = &mut self.terms.entry(ticket.term).or_default().best;
        match *best {
            // A holder has one lot, but any number of proofs for it, each dear to check.
            Some(best) if best.holder == ticket.holder => TicketRank::Best(best),
            Some(best) if best.beats(&ticket) => TicketRank::Beaten(best),
            _ if !ticket.is_valid(committee, &seed) => TicketRank::Forged,
            _ => {
                *best = Some(ticket);
                TicketRank::Best(ticket)
            }
        }
    }

    /// This node's ticket, if it is time to show it to all.
    pub fn due(
        &mut self,
        term: u64,
        (me, secret): (ValidatorId, &Secret),
        committee: &Committee,
        now: Instant,
    ) -> Option<Ticket> {
        let (seed, draw) = (self.seed?, self.terms.entry(term).or_default());
        if !std::mem::replace(&mut draw.is_drawn, true) {
            draw.own = Ticket::draw(committee, &seed, me, secret, term).map(|ticket| {
                let show_at = now + WAIT_PER_RANK * ticket.rank(committee);
                Candidacy { ticket, show_at, first_shown: None }
            });
        }
        let own = draw.own.as_mut().filter(|own| now >= own.show_at)?;
        if draw.best.is_some_and(|best| best.beats(&own.ticket)) {
            return None;
        }
        own.show_at = now + TICKET_SHOWN_EVERY;
        own.first_shown.get_or_insert(now);
        draw.best = Some(own.ticket);
        draw.best
    }
}
