//! The network of a scenario with lines. It follows every message of a view from uplink to uplink,
//! so a height's time comes from its size, the distances, the losses and who is down.

mod collecting;
mod costs;
mod meter;
mod spreading;
mod wires;

use super::{
    faults::Condition,
    micros,
    network::{Network, Offer, Opening, Term},
};
use crate::{plan::Plan, records::Measurements};
use collecting::Collection;
use costs::{REQUEST_BYTES, SYNC_US};
use lattice_link::timers::TICK;
use lattice_ordering::timers::{
    BRISK_VIEW, LONGEST_TERM_US, MAX_STRETCH_IF_LATE, POLL, PROD_EVERY, PRODDING_LASTS, SILENCE,
    STRETCH_IF_LATE, STRETCH_IF_SILENT, VIEW_TIMEOUT,
};
use lattice_protocol::{Entry, ValidatorId};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;
use wires::Wires;

/// Of each prod after the first.
const PROD_COPIES: usize = 3;
/// Until a sender repeats an entry that its leader has not logged.
const RESEND_US: u64 = 700_000;
const MOST_RESENDS: u64 = 100;
/// A run's client takes a verdict's time from the first of so many nodes.
const WATCHED_NODES: usize = 3;

pub(super) struct Lines {
    wires: Wires,
    /// Those who take part.
    present: Vec<ValidatorId>,
    /// Those in the latest notarization, whom the next leader takes for up.
    signers: Vec<ValidatorId>,
    /// By validator: when it had applied the latest batch, and when it entered the next view.
    seen_us: Vec<u64>,
    opened_us: Vec<u64>,
    /// By validator: from when it has sent its entries to the present leader.
    led_from_us: Vec<u64>,
    final_us: u64,
    /// What the next leader spends on asking for locks, after a failed term.
    poll_us: u64,
    /// What failed terms have added to the timeouts.
    stretch_us: u64,
}

/// A round of votes that made a certificate.
struct Certified {
    at_us: u64,
    /// By validator: when it had checked the certificate.
    known_us: Vec<Option<u64>>,
}

fn keep_sooner(time_us: &mut Option<u64>, other_us: Option<u64>) {
    *time_us = time_us.iter().copied().chain(other_us).min();
}

/// Counted from 1. `None` if there are fewer.
fn nth_soonest(times_us: &mut [u64], nth: usize) -> Option<u64> {
    (nth <= times_us.len()).then(|| *times_us.select_nth_unstable(nth - 1).1)
}

impl Lines {
    pub fn new(plan: Arc<Plan>) -> Self {
        let wires = Wires::new(plan);
        let (everyone, zeros) = (Vec::from_iter(wires.everyone()), vec![0; wires.everyone().len()]);
        Self {
            wires,
            present: everyone.clone(),
            signers: everyone,
            seen_us: zeros.clone(),
            led_from_us: zeros.clone(),
            opened_us: zeros,
            final_us: 0,
            poll_us: 0,
            stretch_us: 0,
        }
    }

    fn begin_view(&mut self, all: &[Condition]) {
        all.clone_into(&mut self.wires.conditions);
        self.present = self.wires.everyone().filter(|&it| self.wires.is_up(it)).collect();
        self.poll_us = 0;
    }

    /// Anyone, while nobody takes part.
    fn someone(&mut self) -> ValidatorId {
        self.present.choose(&mut self.wires.rng).copied().unwrap_or_default()
    }

    /// The median over its peers, by which it sets its timers.
    fn usual_round_trip_us(&self, from: ValidatorId) -> u64 {
        let trips = self.present.iter().map(|&peer| self.wires.round_trip_us(from, peer));
        nth_soonest(&mut Vec::from_iter(trips), self.present.len() / 2 + 1).unwrap_or_default()
    }

    /// What a voter measures that a view needs.
    fn measured_view_us(&mut self) -> u64 {
        let voter = self.someone();
        2 * self.usual_round_trip_us(voter) + 3 * SYNC_US
    }

    /// Prods from `from_us` on, until there is a certificate or it is `until_us`. `help` is told of
    /// those whom each round of prods finds unable to vote.
    fn collect(
        &mut self,
        (collector, votes): (ValidatorId, &mut Collection),
        (from_us, until_us): (u64, u64),
        mut help: impl FnMut(&mut Wires, &mut Collection, Vec<(ValidatorId, u64)>),
    ) -> Option<Certified> {
        let pause_us = micros(PROD_EVERY).max(self.usual_round_trip_us(collector) / 2);
        let first_us = from_us + pause_us + self.wires.rng.random_range(0..micros(TICK));
        let mut now_us = first_us;
        loop {
            let quorum_us = votes.quorum_us(&self.wires);
            if let Some(at_us) = quorum_us.filter(|&at_us| at_us <= now_us.min(until_us)) {
                return Some(Certified { at_us, known_us: votes.announce(&mut self.wires, at_us) });
            }
            if now_us >= until_us {
                return None;
            }
            let copies = if now_us == first_us { 1 } else { PROD_COPIES };
            let unready = votes.prod(&mut self.wires, copies, now_us);
            help(&mut self.wires, votes, unready);
            now_us += pause_us.next_multiple_of(micros(TICK));
        }
    }

    /// Spreads a proposal and collects the votes on it. Also returns when each had applied it.
    fn notarize(
        &mut self,
        leader: ValidatorId,
        (bytes, check_us): (usize, u64),
        now_us: u64,
        deadline_us: u64,
    ) -> Option<(Certified, Vec<Option<u64>>)> {
        let mut seen_us = vec![None; self.seen_us.len()];
        seen_us[usize::from(leader)] = Some(now_us);
        let spread = |wires: &mut Wires, seen_us: &mut [_], to: (&[_], &[_]), at_us| {
            let arrivals = spreading::spread(wires, leader, to, bytes, at_us);
            for (seen_us, arrives_us) in seen_us.iter_mut().zip(arrivals) {
                keep_sooner(seen_us, arrives_us.map(|at_us| at_us + check_us));
            }
        };
        let others = Vec::from_iter(self.wires.everyone().filter(|&it| it != leader));
        spread(&mut self.wires, &mut seen_us, (&others, &self.signers), now_us);
        let mut votes = Collection::new(&self.wires, leader);
        votes.vote(&mut self.wires, &seen_us);
        let resend = |wires: &mut Wires,
                      votes: &mut Collection,
                      unready: Vec<(ValidatorId, u64)>| {
            let lacking = unready.into_iter().filter(|&(it, _)| seen_us[usize::from(it)].is_none());
            let ask = |(peer, at_us)| Some((peer, wires.send(peer, leader, REQUEST_BYTES, at_us)?));
            let asked = std::collections::BTreeMap::from_iter(lacking.filter_map(ask));
            if let Some(&at_us) = asked.values().max() {
                let (peers, voters) =
                    (Vec::from_iter(asked.into_keys()), votes.voters(wires, at_us));
                spread(wires, &mut seen_us, (&peers, &voters), at_us);
                votes.vote(wires, &seen_us);
            }
        };
        let notarized = self.collect((leader, &mut votes), (now_us, deadline_us), resend)?;
        self.signers = votes.voters(&self.wires, notarized.at_us);
        Some((notarized, seen_us))
    }

    /// A validator that the proposal has missed fetches it from a signer, once it has the certificate.
    fn fetch(&mut self, validator: ValidatorId, bytes: usize, at_us: u64) -> u64 {
        let &signer = self.signers.choose(&mut self.wires.rng).expect("a quorum has signed");
        let asked_us = self.persist(validator, signer, REQUEST_BYTES, at_us);
        self.persist(signer, validator, bytes, asked_us)
    }

    /// Sends a message again and again until it arrives. A sender that is away is not heard anyhow.
    fn persist(&mut self, from: ValidatorId, to: ValidatorId, bytes: usize, at_us: u64) -> u64 {
        if !self.wires.is_up(from) || !self.wires.is_up(to) {
            return at_us;
        }
        let mut tries_us = (0..MOST_RESENDS).map(|resends| at_us + resends * RESEND_US);
        let arrives_us = tries_us.find_map(|at_us| self.wires.send(from, to, bytes, at_us));
        arrives_us.unwrap_or(at_us + MOST_RESENDS * RESEND_US)
    }

    /// When the first of the nodes that a client watches has the finalization.
    fn finalize(&mut self, leader: ValidatorId, notarized_us: u64) -> u64 {
        let ready_us = |it| self.wires.is_up(it).then(|| self.opened_us[usize::from(it)]);
        let ready_us = Vec::from_iter(self.wires.everyone().map(ready_us));
        let mut votes = Collection::new(&self.wires, leader);
        votes.vote(&mut self.wires, &ready_us);
        let until_us = notarized_us + micros(PRODDING_LASTS);
        let finalized = self.collect((leader, &mut votes), (notarized_us, until_us), |_, _, _| {});
        // A later height's finalization covers one that fails, or that misses the watched nodes.
        let Some(Certified { at_us, known_us }) = finalized else { return until_us };
        let watched = (0..WATCHED_NODES).filter_map(|_| known_us[usize::from(self.someone())]);
        watched.min().unwrap_or(at_us + micros(BRISK_VIEW))
    }

    /// Voters give the term up at `at_us`. Their votes and the certificate take a round trip, and the
    /// next leader's poll another.
    fn fail_term(&mut self, now_us: u64, at_us: u64, stretch_us: u64) {
        let voter = self.someone();
        let round_trip_us = self.usual_round_trip_us(voter);
        self.idle(now_us, at_us.max(now_us) + round_trip_us);
        self.poll_us = micros(POLL) + round_trip_us + self.stretch_us / 2;
        self.stretch_us = micros(MAX_STRETCH_IF_LATE).min(self.stretch_us + stretch_us);
    }

    /// No batch comes from `now_us` until `until_us`.
    fn idle(&mut self, now_us: u64, until_us: u64) {
        for (seen_us, opened_us) in self.seen_us.iter_mut().zip(&mut self.opened_us) {
            *seen_us = now_us.max(*seen_us);
            *opened_us = until_us.max(*seen_us);
        }
    }

    /// When the usual voter entered this view.
    fn view_began_us(&self) -> u64 {
        let opened_us = self.present.iter().map(|&it| self.opened_us[usize::from(it)]);
        nth_soonest(&mut Vec::from_iter(opened_us), self.present.len() / 2 + 1).unwrap_or_default()
    }
}

impl Network for Lines {
    fn deliver(
        &mut self,
        at_us: u64,
        entry: &Entry,
        _: Condition,
        leader: Option<ValidatorId>,
        _: &mut ChaCha8Rng,
    ) -> u64 {
        let Some(leader) = leader else { return at_us };
        // A producer gives its block to any node that is up.
        let sender = entry.validator().unwrap_or_else(|| self.someone());
        // It learns of a new leader from the last batch of the old one.
        let sent_us = (at_us + SYNC_US).max(self.led_from_us[usize::from(sender)]);
        self.persist(sender, leader, costs::entry_bytes(entry), sent_us)
    }

    fn redeliver(&mut self, offers: &mut [Offer], leader: ValidatorId, rng: &mut ChaCha8Rng) {
        self.led_from_us.clone_from(&self.seen_us);
        for Offer { entry, made_us, waits_from_us, arrives_us } in offers {
            *arrives_us = self.deliver(*made_us, entry, Condition::default(), Some(leader), rng);
            *waits_from_us = (*arrives_us).min(*waits_from_us);
        }
    }

    fn propose(
        &mut self,
        now_us: u64,
        leader: ValidatorId,
        entries: &[Entry],
        all: &[Condition],
    ) -> bool {
        self.begin_view(all);
        self.wires.meter.fold_the_past(now_us);
        let bytes = costs::proposal_bytes(self.wires.plan.rules(), entries);
        let (check_us, began_us) = (costs::batch_us(entries.len()), self.view_began_us());
        let patience_us =
            micros(VIEW_TIMEOUT) + 3 * self.stretch_us / 2 + 2 * self.measured_view_us();
        let deadline_us = began_us + patience_us;
        let Some((notarized, seen_us)) =
            self.notarize(leader, (bytes, check_us), now_us + check_us, deadline_us)
        else {
            self.fail_term(now_us, deadline_us, micros(STRETCH_IF_SILENT + STRETCH_IF_LATE));
            return false;
        };
        for (validator, (seen_us, known_us)) in
            (0..).zip(seen_us.into_iter().zip(notarized.known_us))
        {
            // One that the certificate has missed asks for it when it is prodded for its next vote.
            let asked_us = micros(PROD_EVERY) + 3 * self.wires.round_trip_us(leader, validator) / 2;
            let known_us = known_us.unwrap_or(notarized.at_us + asked_us);
            let seen_us =
                seen_us.unwrap_or_else(|| self.fetch(validator, bytes, known_us) + check_us);
            let index = usize::from(validator);
            self.seen_us[index] = seen_us.max(self.seen_us[index]);
            self.opened_us[index] = known_us.max(self.seen_us[index]);
        }
        let work_us = check_us + 2 * (costs::SIGN_VOTE_US + costs::CERTIFICATE_US);
        self.present.iter().for_each(|&it| self.wires.meter.note_work(it, work_us));
        let needed_us = notarized.at_us.saturating_sub(began_us + micros(BRISK_VIEW));
        self.stretch_us = needed_us.clamp(3 * self.stretch_us / 4, self.stretch_us);
        self.final_us = self.finalize(leader, notarized.at_us).max(self.final_us);
        true
    }

    fn lose_leader(&mut self, now_us: u64, all: &[Condition]) -> bool {
        self.begin_view(all);
        let patience_us = micros(SILENCE) + self.stretch_us + self.measured_view_us();
        self.fail_term(now_us, self.view_began_us() + patience_us, micros(STRETCH_IF_SILENT));
        false
    }

    fn stand_still(&mut self, now_us: u64, all: &[Condition]) {
        self.begin_view(all);
        self.idle(now_us, now_us + micros(TICK));
    }

    fn unseen_for_us(&self) -> u64 {
        0
    }

    fn sight_us(&self, validator: ValidatorId) -> (u64, u64) {
        let seen_us = self.seen_us[usize::from(validator)];
        (seen_us, seen_us)
    }

    fn final_us(&self) -> u64 {
        self.final_us
    }

    fn is_spent(&self, term: &Term) -> bool {
        term.steps_us[1..].iter().sum::<u64>() >= LONGEST_TERM_US
    }

    fn opening(&self, term: &Term, _: &[Condition]) -> Opening {
        let leader = usize::from(term.leader.unwrap_or_default());
        let (seen_us, opened_us) = (self.seen_us[leader], self.opened_us[leader]);
        Opening { seen_us, round_us: opened_us - seen_us, earliest_us: opened_us + self.poll_us }
    }

    fn enter_usage(&mut self, measurements: &mut Measurements) {
        self.wires.meter.enter(measurements);
    }
}
