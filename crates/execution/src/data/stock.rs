//! Which data a validator fetches next, when it stops waiting for some, and when some may go.

use super::{
    jam::Jam,
    need::{Need, Progress, State},
    places::Places,
    presence::Presence,
    turn::Turn,
};
use crate::{Fault, LaneFigures, job::DATA_DUE_US, team::SILENCES_SHOWN};
use lattice_ledger::Ledger;
use lattice_planner::{Agenda, Duty, DutyKind};
use lattice_protocol::{Block, BlockRef, Digest, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The verdict that a node works from may yet be lost with its batch, and its peers may be behind.
const KEPT_FOR_US: u64 = 10_000_000;

pub(super) enum Action {
    /// [`Stock::note_fetch`] must follow, even if it is cancelled.
    Fetch {
        block: Block,
        holders: Vec<ValidatorId>,
    },
    Cancel(BlockRef),
    Pass(BlockRef),
    /// [`Stock::note_release`] must follow.
    Release(Digest),
}

/// Like a lane, it has no clock but the log's.
#[derive(Default)]
pub(super) struct Stock {
    me: ValidatorId,
    agenda: Agenda,
    now_us: u64,
    presence: Presence,
    /// Since when it has seen the log as it happened.
    present_us: u64,
    needs: BTreeMap<BlockRef, Need>,
    places: Places,
    /// The salts whose data the source may have, and since when no validator has needed each.
    kept: BTreeMap<Digest, Option<u64>>,
    releasing: Option<Digest>,
    drought: Drought,
    jam: Jam,
    figures: LaneFigures,
}

/// What has happened since a fetch last succeeded.
#[derive(Default)]
struct Drought {
    /// Blocks that others could run.
    misses: u32,
    /// One of them whose fetch goes on without a duty, and since when. Others are cancelled at the
    /// verdict, which does not tell a source that hangs from one that is a little late.
    trial: Option<(BlockRef, u64)>,
    /// The source has failed on one of them, or has had its whole time.
    has_failed: bool,
}

impl Stock {
    pub fn new(me: ValidatorId) -> Self {
        Self { me, ..Self::default() }
    }

    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    pub fn note_held(&mut self, held: Vec<Digest>) {
        held.into_iter().for_each(|salt| _ = self.kept.entry(salt).or_default());
    }

    /// Call it before [`Self::follow`], with the real time since the last call.
    pub fn skip_what_it_missed(&mut self, real: Duration, log_us: u64) {
        if let Some(missed_us) = self.presence.missed_us(real, log_us.saturating_sub(self.now_us)) {
            (self.now_us, self.present_us) = (self.now_us + missed_us, log_us);
        }
    }

    pub fn follow(&mut self, ledger: &Ledger, agenda: Agenda) {
        let asked = BTreeSet::from_iter(agenda.duties.iter().map(|duty| duty.reference));
        for duty in &agenda.duties {
            self.needs.entry(duty.reference).or_default().salt = duty.block.salt;
        }
        self.count_places();
        // A lost batch can take the log's time back.
        let (now_us, drought) = (self.now_us.max(ledger.now_us()), &mut self.drought);
        self.needs.retain(|block, need| {
            let open =
                ledger.open_block(block.shard, block.slot).filter(|it| it.reference == *block);
            let had_duty = std::mem::replace(&mut need.has_duty, asked.contains(block));
            need.is_open = open.is_some();
            if need.state == State::Held {
                return need.has_duty || need.is_open;
            }
            need.let_pass(now_us - self.now_us, self.places.taken(block.shard));
            open.into_iter().for_each(|open| need.follow(ledger, open, self.me));
            if had_duty && !need.has_duty && need.is_missed() {
                drought.misses += 1;
                drought.has_failed |= need.errors > 1 || need.has_passed;
                drought.trial = drought.trial.or(Some((*block, now_us)));
            }
            need.has_duty || need.has_place()
        });
        drought.has_failed |= drought.trial.is_some_and(|(_, us)| now_us >= us + DATA_DUE_US);
        drought.trial.take_if(|(block, _)| !self.needs.get(block).is_some_and(Need::has_place));
        (self.agenda, self.now_us) = (agenda, now_us);
        self.note_uses(ledger);
    }

    /// A validator that owes a reading (N9) may ask for the data long after the verdict, and is
    /// flagged if it keeps getting none.
    fn note_uses(&mut self, ledger: &Ledger) {
        let owed = ledger.seats().ids().filter_map(|id| Some(ledger.arrears(id)?.block.salt));
        let open = ledger.open_blocks().map(|open| open.block.salt);
        let used =
            BTreeSet::from_iter(open.chain(owed).chain(self.needs.values().map(|it| it.salt)));
        for (salt, unused_us) in &mut self.kept {
            *unused_us = unused_us.or(Some(self.now_us)).filter(|_| !used.contains(salt));
        }
    }

    /// A lane has failed on the block.
    pub fn note_doubt(&mut self, block: BlockRef) {
        self.needs.get_mut(&block).into_iter().for_each(Need::doubt);
    }

    pub fn note_progress(&mut self, block: BlockRef, progress: Progress) {
        if let Progress::Returned { took_us } = progress {
            return self.note_served(block, &Turn::since(self.now_us.saturating_sub(took_us)), 0);
        }
        let need = self.needs.get_mut(&block).expect("a need stays while it has a place");
        need.note_progress(progress, self.places.of(block.shard), self.now_us);
    }

    pub fn note_fetch(&mut self, block: BlockRef, outcome: Result<(), String>, time_us: u64) {
        let need = self.needs.get_mut(&block).expect("a need stays while it has a place");
        let under_way = self.places.taken(block.shard);
        let (state, shard) = (std::mem::take(&mut need.state), self.places.of(block.shard));
        let took_us = state.began_us().map(|began_us| self.now_us - began_us);
        match (outcome, took_us) {
            (Ok(()), _) => {
                need.share_unwitnessed_time(time_us, under_way);
                // A second fetch mostly finds the copy there, and shows no speed.
                let (took_us, turn) = (took_us.filter(|_| !need.is_doubted), need.turn);
                (need.state, need.is_doubted, self.drought) = (State::Held, false, <_>::default());
                self.figures.fetched += 1;
                self.figures.fetch_us += time_us;
                let Some(took_us) = took_us else {
                    return self.note_served(
                        block,
                        &Turn::since(turn.wanted_us.unwrap_or(self.now_us)),
                        0,
                    );
                };
                let was_held = self.jam.may_have_held(self.now_us - took_us);
                shard.note_success(if was_held { shard.latest_fetch_us } else { took_us });
                self.note_served(block, &turn, took_us);
            }
            (Err(_), None) => {}
            (Err(error), Some(took_us)) => {
                if need.errors == 0 {
                    let BlockRef { shard, slot, .. } = block;
                    tracing::warn!(shard, slot, %error, "could not fetch a block's data");
                }
                need.note_error(took_us, shard, self.now_us);
                self.drought.has_failed |= self.drought.is_trial(block);
                self.figures.fetch_errors += 1;
            }
        }
    }

    /// One that no block needed has still had a turn. With no time, it is no measure for the others.
    fn note_served(&mut self, block: BlockRef, turn: &Turn, took_us: u64) {
        self.jam.end_silence(self.now_us);
        for (other, need) in &mut self.needs {
            need.note_served(turn, took_us, other.shard == block.shard);
        }
    }

    /// Its try is ended since an outage may have broken it. Only the first such earns more time, or slow
    /// heights would keep a missing block open for ever.
    pub fn note_outage(&mut self, block: BlockRef) {
        if let Some(need) = self.needs.get_mut(&block).filter(|it| it.errors == 0) {
            need.owe_a_try(self.places.of(block.shard), self.now_us);
        }
    }

    /// Whether a try that has lasted for [`LONGEST_FETCH`](super::LONGEST_FETCH) is to be made anew. One that
    /// awaits its turn would lose that. Only the oldest is, since it may be what holds up the others.
    pub fn times_out(&mut self, block: BlockRef) -> bool {
        let tries = self.needs.iter().filter_map(|(&it, need)| Some((need.state.began_us()?, it)));
        tries.min().is_some_and(|(_, oldest)| oldest == block)
            && self.needs[&block].turn.owed_us == 0
            && !self.is_in_a_crowd(block)
            && self.jam.try_ending_a_fetch(self.now_us)
    }

    /// With itself.
    fn ahead_of(&self, block: BlockRef) -> impl Iterator<Item = (&BlockRef, &Need)> {
        let begun_us = self.needs[&block].turn.begun_us;
        self.needs.iter().filter(move |(_, it)| it.is_being_tried() && it.turn.begun_us <= begun_us)
    }

    /// Whether it, or one ahead of it, has yet to get its share of a line that they may have in common.
    fn is_in_a_crowd(&self, block: BlockRef) -> bool {
        let turn = self.needs[&block].turn;
        let cut_short = self.needs.iter().filter(|(it, need)| {
            it.shard == block.shard && need.was_cut_short && !turn.has_yardstick()
        });
        self.ahead_of(block).chain(cut_short).any(|(&other, need)| {
            let [on_its_own, on_the_nodes] = need.is_crowded(self.now_us);
            (on_its_own && other.shard == block.shard)
                || (on_the_nodes && (other == block || !turn.is_overtaken))
        })
    }

    fn count_places(&mut self) {
        let under_way = self.needs.iter().filter(|(_, need)| need.has_place());
        self.places.count(under_way.map(|(block, _)| block.shard));
    }

    pub fn note_release(&mut self) {
        self.releasing = None;
    }

    /// Call it after each of the above.
    pub fn actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        self.cancel(&mut actions);
        if !self.needs.values().any(Need::is_being_tried) {
            self.jam.end_silence(self.now_us);
        }
        self.pass_on_the_hopeless(&mut actions);
        self.begin(&mut actions);
        if self.releasing.is_none() {
            let is_due = |us: &u64| self.now_us >= us + KEPT_FOR_US;
            let mut unused = self.kept.extract_if(.., |_, us| us.as_ref().is_some_and(is_due));
            self.releasing = unused.next().map(|(salt, _)| salt);
            actions.extend(self.releasing.map(Action::Release));
        }
        actions
    }

    fn cancel(&mut self, actions: &mut Vec<Action>) {
        for (&block, need) in self.needs.iter_mut().filter(|(_, need)| !need.has_duty) {
            if matches!(need.state, State::Fetching { .. }) && !self.drought.is_trial(block) {
                need.state = State::Cancelled;
                actions.push(Action::Cancel(block));
            }
        }
    }

    fn begin(&mut self, actions: &mut Vec<Action>) {
        self.count_places();
        // Blocks that keep failing must not keep their shard's others from a first try.
        let mut duties = Vec::from_iter(&self.agenda.duties);
        duties.sort_by_key(|duty| {
            let need = &self.needs[&duty.reference];
            if need.was_cut_short { 0 } else { need.errors }
        });
        for duty in duties {
            let need = self.needs.get_mut(&duty.reference).expect("each duty has one");
            let is_free = self.releasing != Some(need.salt);
            if need.try_begin(duty, is_free, self.places.of(duty.block.shard), self.now_us) {
                self.kept.insert(need.salt, None);
                let holders = need.holders_for(self.me);
                actions.push(Action::Fetch { block: duty.block, holders });
            }
        }
        self.places.forget_ended_backlogs();
    }

    fn pass_on_the_hopeless(&mut self, actions: &mut Vec<Action>) {
        let (now_us, height_us) = (self.now_us, self.agenda.height_us);
        // No one waits for a head start.
        for duty in self.agenda.duties.iter().filter(|duty| duty.kind != DutyKind::HeadStart) {
            let need = &self.needs[&duty.reference];
            // A block that it has read needs the data only if a lane has to run it again.
            let is_awaited = need.is_open && (duty.logged.is_none() || need.is_doubted);
            if !is_awaited || need.has_passed || need.state == State::Held {
                continue;
            }
            let shard = *self.places.of(duty.block.shard);
            let has_had_its_turn =
                need.has_had_its_time(duty, now_us, height_us, self.present_us, &shard)
                    && !self.is_in_a_crowd(duty.reference)
                    && (self.jam.is_ruled_out(now_us)
                        || !need.may_be_jammed(&shard)
                        || self.ahead_of(duty.reference).count() == 1);
            if has_had_its_turn || need.is_exhausted(duty, height_us) {
                let need = self.needs.get_mut(&duty.reference).expect("each duty has one");
                let BlockRef { shard, slot, .. } = duty.reference;
                tracing::warn!(shard, slot, "passing on a block, since its data has not come");
                need.has_passed = true;
                self.figures.withheld += 1;
                actions.push(Action::Pass(duty.reference));
                if self.places.of(shard).note_pass(now_us) {
                    let others = self.needs.iter_mut().filter(|(it, _)| it.shard == shard);
                    others.for_each(|(_, need)| need.turn.forget_yardsticks());
                }
            }
        }
    }

    /// What the lanes can work on. A report may follow from a logged reading, without any run. A block
    /// that is [`Self::doubted`] stays, so that its lane keeps count of its tries.
    pub fn ready_agenda(&self) -> Agenda {
        let mut agenda = self.agenda.clone();
        let is_doubted = |duty: &Duty| self.needs[&duty.reference].is_doubted;
        agenda.duties.retain(|it| self.is_held(it) || it.logged.is_some() || is_doubted(it));
        agenda
    }

    /// The blocks that no lane should begin again yet.
    pub fn doubted(&self) -> Vec<BlockRef> {
        self.needs.iter().filter(|(_, need)| need.is_doubted).map(|(&block, _)| block).collect()
    }

    fn is_held(&self, duty: &Duty) -> bool {
        self.needs[&duty.reference].state == State::Held
    }

    pub fn figures(&self) -> LaneFigures {
        let lacking = self.agenda.duties.iter().filter(|duty| !self.is_held(duty));
        let awaited = lacking.filter(|duty| self.needs[&duty.reference].is_wanted_for(duty));
        let is_faulty = self.drought.misses >= SILENCES_SHOWN && self.drought.has_failed;
        let fault = is_faulty.then_some(Fault::Data);
        LaneFigures { awaiting_data: awaited.count() as u64, fault, ..self.figures }
    }
}

impl Drought {
    fn is_trial(&self, block: BlockRef) -> bool {
        self.trial.is_some_and(|(trial, _)| trial == block)
    }
}
