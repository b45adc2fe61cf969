//! The network of a scenario with lines. It follows every message of a view from uplink to uplink,
//! so a height's time comes from its size, the distances, the losses and who is down.

mod collecting;
mod cores;
mod costs;
mod meter;
pub(super) mod patience;
mod sheets;
mod spares;
mod spreading;
mod survey;
mod timetable;
mod wires;

use super::{
    faults::Condition,
    micros,
    network::{Network, Offer, Opening, Term},
};
use crate::{
    plan::Plan,
    records::{Measurements, Step, Views},
};
use collecting::{Certified, Collection};
use cores::Cores;
use costs::{CERTIFICATE_US, CHOOSING_US, PLANNING_US, REQUEST_BYTES, SYNC_US, VOTE_BYTES};
use lattice_link::timers::TICK;
use lattice_ordering::{
    Shape, TERM_VIEWS,
    timers::{BRISK_VIEW, POLL, PROD_EVERY, PRODDING_LASTS, SILENCE, WIDE_ROUND_TRIP},
};
use lattice_protocol::{Entry, Signers, ValidatorId, VoteKind};
use patience::Patience;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use sheets::Sheets;
use spares::Spares;
use spreading::Spread;
use std::{num::NonZeroU16, sync::Arc};
use survey::Survey;
use wires::Wires;

/// Until a sender repeats an entry that its leader has not logged.
const RESEND_US: u64 = 700_000;
/// Loops are taken to check a batch this often while they are surveyed.
const SHORTEST_HEIGHT_US: u64 = 200_000;
const MOST_RESENDS: u64 = 100;
/// A run's client takes a verdict's time from the first of so many nodes.
const WATCHED_NODES: usize = 3;

pub(super) struct Lines {
    wires: Wires,
    /// Those who take part.
    present: Vec<ValidatorId>,
    /// Those in the latest notarization, whom the next leader takes for up.
    signers: Vec<ValidatorId>,
    /// Those whose votes for it have reached its leader, in time or not.
    voters: Vec<ValidatorId>,
    survey: Survey,
    /// When the leader began to build the latest batch.
    built_us: u64,
    /// What a loop spent on the latest batch.
    check_us: u64,
    /// By validator: when it had applied the latest batch, and when it entered the next view.
    seen_us: Vec<u64>,
    opened_us: Vec<u64>,
    /// By validator: when it had the plan for that batch.
    planned_us: Vec<u64>,
    /// By validator: when it voted, if the latest view was notarized.
    cast_us: Vec<Option<u64>>,
    /// By validator: from when it has sent its entries to the present leader.
    led_from_us: Vec<u64>,
    /// By validator: from when that leader had had copies of its new ones.
    copied_from_us: Vec<u64>,
    /// By validator: when it had applied the batch before the latest.
    seen_before_us: Vec<u64>,
    /// A leader that has not entered the next view by then is not waited for.
    awaited_until_us: u64,
    final_us: u64,
    /// What the next leader spends on asking for locks, after a failed term.
    poll_us: u64,
    patience: Patience,
    /// It counts those that fail too.
    view: u64,
    /// The last view before the present term.
    term_began_view: u64,
    views: Views,
    spares: Spares,
    sheets: Sheets,
}

fn keep_sooner(time_us: &mut Option<u64>, other_us: Option<u64>) {
    *time_us = time_us.iter().copied().chain(other_us).min();
}

/// Counted from 1. `None` if there are fewer.
fn nth_soonest(times_us: &mut [u64], nth: usize) -> Option<u64> {
    (nth <= times_us.len()).then(|| *times_us.select_nth_unstable(nth - 1).1)
}

impl Lines {
    pub fn new(plan: Arc<Plan>, shared_cores: Option<NonZeroU16>) -> Self {
        let wires = Wires::new(plan, Cores::new(shared_cores));
        let (everyone, zeros) = (Vec::from_iter(wires.everyone()), vec![0; wires.everyone().len()]);
        Self {
            wires,
            present: everyone.clone(),
            signers: everyone.clone(),
            voters: everyone,
            survey: Survey::default(),
            built_us: 0,
            check_us: 0,
            seen_us: zeros.clone(),
            planned_us: zeros.clone(),
            led_from_us: zeros.clone(),
            copied_from_us: zeros.clone(),
            seen_before_us: zeros.clone(),
            opened_us: zeros,
            cast_us: Vec::new(),
            awaited_until_us: 0,
            final_us: 0,
            poll_us: 0,
            patience: Patience::new(),
            view: 0,
            term_began_view: 0,
            spares: Spares::default(),
            sheets: Sheets::default(),
            views: Views::default(),
        }
    }

    fn begin_view(&mut self, all: &[Condition]) {
        all.clone_into(&mut self.wires.conditions);
        self.present = self.wires.everyone().filter(|&it| self.wires.is_up(it)).collect();
        (self.view, self.poll_us) = (self.view + 1, 0);
        self.cast_us.clear();
        let voter = self.someone();
        self.patience.measure(self.wires.usual_round_trip_us(voter));
    }

    /// Notes the median of these times.
    fn note(&mut self, step: Step, times_us: impl IntoIterator<Item = u64>) {
        let mut times_us = Vec::from_iter(times_us);
        let middle = times_us.len() / 2 + 1;
        if let Some(at_us) = nth_soonest(&mut times_us, middle) {
            self.views.note(self.view, step, at_us / 1000);
        }
    }

    /// Anyone, while nobody takes part.
    fn someone(&mut self) -> ValidatorId {
        self.present.choose(&mut self.wires.rng).copied().unwrap_or_default()
    }

    /// Spreads a proposal and collects the votes on it. Also returns when each had applied it.
    fn notarize(
        &mut self,
        (leader, mut spread): (ValidatorId, Spread),
        check_us: u64,
        (now_us, deadline_us): (u64, u64),
    ) -> Option<(Certified, Vec<Option<u64>>)> {
        let wires = &mut self.wires;
        let seen_us = |wires: &mut Wires, spread: &mut Spread| {
            let mut seen_us = spread.check(wires, check_us);
            seen_us[usize::from(leader)] = Some(now_us);
            seen_us
        };
        let mut votes = Collection::new(
            wires,
            leader,
            VoteKind::Notarize,
            &self.spares.resting_in(self.view, self.patience.round_trip_us(), wires),
        );
        spread.send_to_all(wires, now_us);
        let ready_us = seen_us(wires, &mut spread);
        votes.vote(wires, &ready_us);

        let busy_us = spread.busy_us(wires);
        let grace_us = busy_us.map_or(0, |busy_us| busy_us + wires.usual_round_trip_us(leader) / 2);
        let pause_us = self.patience.answer_us().max(busy_us.unwrap_or_default());
        let (mut requests, mut sent_us) = (Vec::new(), now_us);
        let resend = |wires: &mut Wires, votes: &mut Collection, unready: Vec<_>, until_us| {
            let ask = |(peer, at_us)| Some((peer, wires.send(peer, leader, REQUEST_BYTES, at_us)?));
            requests.extend(unready.into_iter().filter_map(ask));
            while let Some(first_us) = requests.iter().map(|&(_, at_us)| at_us).min()
                && let due_us = first_us.max(sent_us + pause_us).next_multiple_of(micros(TICK))
                && due_us < votes.quorum_us(wires).unwrap_or(until_us).min(until_us)
            {
                let heard = requests.extract_if(.., |&mut (_, at_us)| at_us <= due_us);
                let wanting = Signers::from_iter(heard.map(|(peer, _)| peer));
                spread.send_again(wires, wanting, &votes.voters(wires, due_us), due_us);
                let ready_us = seen_us(wires, &mut spread);
                votes.vote(wires, &ready_us);
                sent_us = due_us;
            }
        };
        let notarized_us = votes.collect(wires, now_us + grace_us..deadline_us, resend)?;
        self.signers = votes.voters(wires, notarized_us);
        self.voters = votes.voters(wires, notarized_us + micros(TICK));
        let known_us = votes.announce(wires, (&self.survey, self.view), notarized_us);
        self.survey.has_failed |= spread.have_the_near_failed(wires);
        let seen_us = seen_us(wires, &mut spread);
        if votes.has_prodded {
            self.spares.call(self.view);
        }
        self.note(Step::Proposed, [now_us]);
        self.note(Step::Heard, spread.first_pieces_us());
        self.cast_us.clone_from(&votes.cast_us);
        self.note(Step::Voted, votes.cast_us.into_iter().flatten());
        self.note(Step::Notarized, [notarized_us]);
        Some((Certified { at_us: notarized_us, known_us }, seen_us))
    }

    /// The last votes of a term go to the next leader too, who makes its own certificate of them.
    fn hand_over(&mut self, leader: ValidatorId) {
        let is_whole =
            self.view - std::mem::replace(&mut self.term_began_view, self.view) == TERM_VIEWS;
        if !is_whole || self.patience.round_trip_us() < micros(WIDE_ROUND_TRIP) {
            return;
        }
        self.copied_from_us.clone_from(&self.seen_before_us);
        let votes = (0..).zip(std::mem::take(&mut self.cast_us));
        let send =
            |(voter, cast_us): (_, Option<_>)| self.wires.send(voter, leader, VOTE_BYTES, cast_us?);
        let mut heard_us = Vec::from_iter(votes.filter_map(send));
        if let Some(at_us) = nth_soonest(&mut heard_us, self.wires.quorum()) {
            let index = usize::from(leader);
            let own_us = (at_us + CERTIFICATE_US).max(self.seen_us[index]);
            self.opened_us[index] = own_us.min(self.opened_us[index]);
        }
    }

    /// When an entry that is ready at `at_us` first leaves for the present leader. Its sender turns to
    /// that one at the last batch of the old one, and sends it copies during that batch's view.
    fn for_the_leader_us(&self, sender: ValidatorId, at_us: u64) -> u64 {
        let index = usize::from(sender);
        if at_us >= self.copied_from_us[index] { at_us } else { self.led_from_us[index] }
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
        let resting = self.spares.resting_in(self.view, self.patience.round_trip_us(), &self.wires);
        let mut votes = Collection::new(&self.wires, leader, VoteKind::Finalize, &resting);
        votes.vote(&mut self.wires, &ready_us);
        let until_us = notarized_us + micros(PRODDING_LASTS) + 8 * self.patience.answer_us();
        let finalized = votes.collect(&mut self.wires, notarized_us..until_us, |_, _, _, _| {});
        // A later height's finalization covers one that fails, or that misses the watched nodes.
        let Some(at_us) = finalized else { return until_us };
        let known_us = votes.announce(&mut self.wires, (&self.survey, self.view), at_us);
        self.note(Step::Finalized, [at_us]);
        let watched = (0..WATCHED_NODES).filter_map(|_| known_us[usize::from(self.someone())]);
        watched.min().unwrap_or(at_us + micros(BRISK_VIEW))
    }

    /// Voters give the term up at `at_us`. Their votes and the certificate take a round trip, and the
    /// next leader's poll another.
    fn fail_term(&mut self, now_us: u64, at_us: u64, is_leader_alive: bool) {
        self.idle(now_us, at_us.max(now_us) + self.patience.round_trip_us());
        self.spares.call(self.view + 1);
        self.patience.give_up(is_leader_alive);
        self.poll_us = micros(POLL) + self.patience.answer_us();
    }

    /// No batch comes from `now_us` until `until_us`.
    fn idle(&mut self, now_us: u64, until_us: u64) {
        self.awaited_until_us = until_us;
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
        if entry.is_in_a_sheet() {
            return self.deliver_vouch(sender, leader, at_us);
        }
        let sent_us = self.for_the_leader_us(sender, at_us + SYNC_US);
        self.persist(sender, leader, costs::entry_bytes(entry), sent_us)
    }

    fn begin_term(&mut self, offers: &mut [Offer], leader: ValidatorId, rng: &mut ChaCha8Rng) {
        self.patience.begin_term(self.view_began_us());
        let shown_us = self.view_began_us().saturating_sub(TERM_VIEWS * SHORTEST_HEIGHT_US);
        let loops_us = (self.check_us, SHORTEST_HEIGHT_US.max(self.check_us));
        self.survey = Survey::take(&mut self.wires, leader, loops_us, shown_us);
        self.copied_from_us.clone_from(&self.seen_us);
        self.hand_over(leader);
        self.led_from_us.clone_from(&self.seen_us);
        self.sheets = Sheets::default();
        offers.sort_by_key(|offer| offer.made_us);
        for Offer { entry, made_us, waits_from_us, arrives_us } in offers {
            *arrives_us = self.deliver(*made_us, entry, Condition::default(), Some(leader), rng);
            *waits_from_us = (*arrives_us).min(*waits_from_us);
        }
    }

    fn room(&self, leader: ValidatorId) -> usize {
        Shape::longest_in_time(self.seen_us.len(), self.wires.assumed_line(leader))
    }

    fn propose(
        &mut self,
        now_us: u64,
        leader: ValidatorId,
        entries: &[Entry],
        all: &[Condition],
    ) -> bool {
        if self.opened_us[usize::from(leader)] > now_us {
            return self.lose_leader(now_us, all);
        }
        self.begin_view(all);
        self.wires.forget_before(now_us);
        let bytes = costs::proposal_bytes(self.wires.plan.rules(), entries);
        let lively = if self.survey.has_proposed { &self.voters } else { &self.signers };
        let spread = Spread::new(&mut self.wires, (leader, &self.survey), lively, bytes);
        let check_us = costs::batch_us(entries);
        let deadline_us =
            self.patience.deadline_if_alive_us(spread.busy_us(&self.wires).unwrap_or(0));
        let [choose_us, plan_us] = [CHOOSING_US, PLANNING_US].map(|us| us * entries.len() as u64);
        self.built_us = now_us;
        let times_us = (self.wires.work(leader, now_us, choose_us + check_us), deadline_us);
        let Some((notarized, seen_us)) = self.notarize((leader, spread), check_us, times_us) else {
            self.fail_term(now_us, deadline_us, true);
            return false;
        };
        self.seen_before_us.clone_from(&self.seen_us);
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
            self.planned_us[index] = self.wires.work(validator, self.seen_us[index], plan_us);
            self.opened_us[index] = known_us.max(self.planned_us[index]);
        }
        let began_us = self.view_began_us();
        self.patience.note_notarization(began_us);
        self.awaited_until_us = self.patience.deadline_us().max(began_us + micros(SILENCE));
        self.final_us = self.finalize(leader, notarized.at_us).max(self.final_us);
        (self.survey.has_proposed, self.check_us) = (true, check_us);
        true
    }

    fn lose_leader(&mut self, now_us: u64, all: &[Condition]) -> bool {
        self.begin_view(all);
        self.fail_term(now_us, self.patience.deadline_us(), false);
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
        let index = usize::from(validator);
        let planned_us = self.planned_us[index].max(self.seen_us[index]);
        (planned_us, planned_us)
    }

    fn final_us(&self) -> u64 {
        self.final_us
    }

    fn opening(&self, term: &Term, _: &[Condition]) -> Opening {
        let leader = usize::from(term.leader.unwrap_or_default());
        let opened_us = self.opened_us[leader].min(self.awaited_until_us);
        let seen_us = self.seen_us[leader].min(opened_us);
        let guessed_us = seen_us.saturating_sub(self.patience.round_trip_us());
        Opening {
            proposed_us: if term.steps_us.is_empty() { guessed_us } else { self.built_us },
            round_us: opened_us - seen_us,
            earliest_us: opened_us + self.poll_us,
        }
    }

    fn enter_usage(&mut self, measurements: &mut Measurements) {
        self.wires.meter.enter(measurements);
        measurements.height_times = self.views.times();
    }
}
