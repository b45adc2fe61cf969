//! Which validators along a walk give a margin soonest for the least work (W1).
//!
//! A walk can pass over anyone, but each such position takes at least two further ones. So this
//! begins with the shortest prefix, passes over whoever would answer last, again and again, and keeps
//! the choice in which the wait for the last answer and the prices of all the runs add up to least.

use crate::margins::Way;
use lattice_protocol::ValidatorId;
use lattice_rules::sampling::APPROVAL_WEIGHT;
use std::collections::BinaryHeap;

/// What asking one validator would bring. The greatest answers last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offer {
    pub finish_us: u64,
    /// The wait that its run is worth, since it holds up other blocks and fills the log.
    pub price_us: u64,
    pub validator: ValidatorId,
}

pub(crate) struct Cover<'a> {
    pub way: Way<'a>,
    /// Of the prefix.
    pub length: usize,
    /// Those in it whose answers are needed, along the order.
    pub seats: Vec<ValidatorId>,
    cost_us: u64,
}

/// `offer` is `None` for one who cannot be counted on. Nothing is gained by an end before `prompt_us`.
pub(crate) fn best<'a>(
    ways: impl Iterator<Item = Way<'a>>,
    prompt_us: u64,
    offer: impl Fn(Way, ValidatorId) -> Option<Offer>,
) -> Option<Cover<'a>> {
    ways.fold(None, |best: Option<Cover>, way| {
        let bound_us = best.as_ref().map_or(u64::MAX, |cover| cover.cost_us);
        Search::new(way, |id| offer(way, id)).cheaper_than(bound_us, prompt_us).or(best)
    })
}

struct Search<'a, F> {
    way: Way<'a>,
    offer: F,
    length: usize,
    /// What the prefix lacks of the walk's lead, and of a majority. Either is enough (O3).
    short: i64,
    lacking: i64,
    seats: BinaryHeap<Offer>,
    price_us: u64,
    /// All who have had a seat, along the order.
    offered: Vec<ValidatorId>,
}

impl<'a, F: Fn(ValidatorId) -> Option<Offer>> Search<'a, F> {
    fn new(way: Way<'a>, offer: F) -> Self {
        let (order, room) = (&way.open.order, 2 * usize::from(way.margin()));
        Self {
            way,
            offer,
            length: 0,
            short: order.walks[way.walk].lead_for(way.margin()).into(),
            lacking: order.validators.len() as i64 / 2 + 1,
            seats: BinaryHeap::with_capacity(room),
            price_us: 0,
            offered: Vec::with_capacity(room),
        }
    }

    fn cheaper_than(mut self, mut cost_us: u64, prompt_us: u64) -> Option<Cover<'a>> {
        let (mut best, mut passed_over) = (None, Vec::new());
        while self.extend() {
            let last = self.seats.pop();
            let wait_us = last.map_or(0, |last| last.finish_us.max(prompt_us));
            if wait_us + self.price_us < cost_us {
                cost_us = wait_us + self.price_us;
                best = Some((self.length, self.offered.len(), passed_over.len()));
            }
            let Some(last) = last.filter(|last| last.finish_us > prompt_us) else { break };
            self.price_us -= last.price_us;
            if prompt_us + self.price_us >= cost_us
                || passed_over.len() >= 2 * usize::from(self.way.margin())
            {
                break;
            }
            self.short += i64::from(APPROVAL_WEIGHT) + self.silence_weight();
            self.lacking += 1;
            passed_over.push(last.validator);
        }
        let ((length, offered, passed), mut seats) = (best?, self.offered);
        seats.truncate(offered);
        seats.retain(|id| !passed_over[..passed].contains(id));
        debug_assert!(self.way.prefix(|id| seats.contains(&id)).is_some_and(|it| it <= length));
        Some(Cover { way: self.way, length, seats, cost_us })
    }

    /// Lengthens the prefix until it has the margin. False if the order ends first.
    fn extend(&mut self) -> bool {
        while self.short > 0 && self.lacking > 0 {
            let Some(&id) = self.way.open.order.validators.get(self.length) else { return false };
            self.length += 1;
            let is_walked = !self.way.skips(id);
            let helps = self.way.helps(id).unwrap_or_else(|| is_walked && self.seat(id));
            self.lacking -= i64::from(helps);
            if is_walked {
                self.short +=
                    if helps { -i64::from(APPROVAL_WEIGHT) } else { self.silence_weight() };
            }
        }
        true
    }

    fn seat(&mut self, validator: ValidatorId) -> bool {
        let Some(offer) = (self.offer)(validator) else { return false };
        self.price_us += offer.price_us;
        self.seats.push(offer);
        self.offered.push(validator);
        true
    }

    fn silence_weight(&self) -> i64 {
        self.way.open.order.walks[self.way.walk].silence_weight().into()
    }
}
