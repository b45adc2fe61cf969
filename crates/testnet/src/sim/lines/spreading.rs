//! A proposal's way from its leader to the others, in the shape and on the routes that nodes choose.

use super::{
    costs::{PIECE_HEADER_BYTES, PIECE_US},
    keep_sooner, nth_soonest,
    survey::Survey,
    wires::Wires,
};
use crate::sim::micros;
use lattice_ordering::{Route, Shape};
use lattice_protocol::{Signers, ValidatorId};
use rand::seq::SliceRandom;
use std::ops::Range;

/// The audience helps itself if the best helpers would each have to send more.
const COPIES_FROM_A_HELPER: usize = 4;

pub(super) struct Spread {
    leader: ValidatorId,
    shape: Shape,
    first_helpers: Vec<ValidatorId>,
    /// If it first went through near helpers: all who have asked for it since.
    failed_by_the_near: Option<Signers>,
    /// By validator: when each piece that is under way will have come.
    pieces_us: Vec<Vec<u64>>,
    /// From when it has enough of them until it has checked the batch.
    checks_us: Vec<Option<Range<u64>>>,
}

impl Spread {
    /// `lively` were up a moment ago, as far as the leader knows.
    pub fn new(
        wires: &mut Wires,
        (leader, survey): (ValidatorId, &Survey),
        lively: &[ValidatorId],
        bytes: usize,
    ) -> Self {
        let validators = wires.everyone().len();
        let fit = survey.has_proposed.then(|| Signers::from_iter(lively.iter().copied()));
        let (near, hop) =
            survey.helpers(wires, bytes, fit.as_ref()).map(|it| (it.helpers, it.hop)).unzip();
        let (line, loss) = (wires.assumed_line(leader), wires.loss(leader));
        let mut spread = Self {
            leader,
            shape: Shape::with_hop(bytes, validators, line, loss, hop),
            first_helpers: Vec::new(),
            failed_by_the_near: near.is_some().then(Signers::default),
            pieces_us: vec![Vec::new(); validators],
            checks_us: vec![None; validators],
        };
        let others = spread.others(wires);
        spread.first_helpers = near.unwrap_or_else(|| spread.any_helpers(wires, &others, lively));
        spread
    }

    fn others(&self, wires: &Wires) -> Signers {
        wires.seated().into_iter().filter(|&it| it != self.leader).collect()
    }

    /// For how long its leader expects pieces to keep the lines busy. `None` if it goes whole.
    pub fn busy_us(&self, wires: &Wires) -> Option<u64> {
        let time = self.shape.time_on(wires.assumed_line(self.leader));
        (!self.shape.is_whole()).then(|| micros(time))
    }

    pub fn send_to_all(&mut self, wires: &mut Wires, now_us: u64) {
        let helpers = std::mem::take(&mut self.first_helpers);
        self.send(wires, self.shape.sent, self.others(wires), &helpers, now_us);
    }

    pub fn send_again(
        &mut self,
        wires: &mut Wires,
        to: Signers,
        voters: &[ValidatorId],
        now_us: u64,
    ) {
        if let Some(failed) = &mut self.failed_by_the_near {
            *failed = failed.iter().chain(to.iter()).collect();
        }
        let count =
            if self.have_the_near_failed(wires) { self.shape.sent } else { self.shape.needed };
        let helpers = self.any_helpers(wires, &to, voters);
        self.send(wires, count, to, &helpers, now_us);
    }

    pub fn have_the_near_failed(&self, wires: &Wires) -> bool {
        self.failed_by_the_near.as_ref().is_some_and(|it| 3 * it.count() > wires.seated().len())
    }

    /// By validator: when it has checked the proposal, if enough is under way.
    pub fn check(&mut self, wires: &mut Wires, check_us: u64) -> Vec<Option<u64>> {
        let both = self.pieces_us.iter_mut().zip(&mut self.checks_us);
        for (validator, (pieces_us, check)) in (0..).zip(both) {
            if let Some(whole_us) = nth_soonest(pieces_us, self.shape.needed)
                && check.as_ref().is_none_or(|check| whole_us < check.start)
            {
                *check = Some(whole_us..wires.work(validator, whole_us, check_us));
            }
        }
        self.checks_us.iter().map(|check| Some(check.as_ref()?.end)).collect()
    }

    /// When each validator that gets any piece has its first.
    pub fn first_pieces_us(&self) -> impl Iterator<Item = u64> {
        self.pieces_us.iter().filter_map(|pieces_us| pieces_us.iter().copied().min())
    }

    fn any_helpers(
        &self,
        wires: &mut Wires,
        audience: &Signers,
        best: &[ValidatorId],
    ) -> Vec<ValidatorId> {
        let mut helpers = Vec::from_iter(best.iter().copied().filter(|&it| it != self.leader));
        helpers.shuffle(&mut wires.rng);
        if helpers.len() * COPIES_FROM_A_HELPER < audience.count() {
            helpers.extend(audience.iter().filter(|peer| !best.contains(peer)));
        }
        helpers
    }

    fn send(
        &mut self,
        wires: &mut Wires,
        count: usize,
        audience: Signers,
        helpers: &[ValidatorId],
        now_us: u64,
    ) {
        for mut route in Route::plan(count, helpers, audience, self.shape.width) {
            if self.shape.is_whole() {
                route.carrier = self.leader;
            }
            self.follow(wires, &route, now_us);
        }
    }

    fn follow(&mut self, wires: &mut Wires, route: &Route, now_us: u64) {
        let bytes =
            self.shape.piece_bytes + if self.shape.is_whole() { 0 } else { PIECE_HEADER_BYTES };
        let mut has_us = vec![None; self.pieces_us.len()];
        let mut pass = |from, to: ValidatorId, at_us| {
            let arrives_us = wires.send(from, to, bytes, at_us)?;
            let checked_us = wires.work(to, arrives_us, PIECE_US);
            keep_sooner(&mut has_us[usize::from(to)], Some(checked_us));
            Some((to, checked_us))
        };
        let mut senders = Vec::from_iter(pass(self.leader, route.carrier, now_us));
        while let Some((from, at_us)) = senders.pop() {
            let reached = route.after(from).into_iter().filter_map(|to| pass(from, to, at_us));
            senders.extend(reached.filter(|(to, _)| route.relays.contains(to)));
        }
        self.pieces_us.iter_mut().zip(has_us).for_each(|(pieces_us, this)| pieces_us.extend(this));
    }
}
