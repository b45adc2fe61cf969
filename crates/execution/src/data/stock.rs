//! Which data a validator fetches next, when it stops waiting for some, and when some may go.

use super::{
    need::{Need, Progress, State},
    places::Places,
};
use crate::{Fault, LaneFigures, job::DATA_DUE_US, team::SILENCES_SHOWN};
use lattice_ledger::Ledger;
use lattice_planner::{Agenda, Duty, DutyKind};
use lattice_protocol::{Block, BlockRef, Digest, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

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
    needs: BTreeMap<BlockRef, Need>,
    places: Places,
    /// The salts whose data the source may have, and since when no validator has needed each.
    kept: BTreeMap<Digest, Option<u64>>,
    releasing: Option<Digest>,
    drought: Drought,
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

    pub fn note_held(&mut self, held: Vec<Digest>) {
        held.into_iter().for_each(|salt| _ = self.kept.entry(salt).or_default());
    }

    pub fn follow(&mut self, ledger: &Ledger, agenda: Agenda) {
        let asked = BTreeSet::from_iter(agenda.duties.iter().map(|duty| duty.reference));
        for duty in &agenda.duties {
            self.needs.entry(duty.reference).or_default().salt = duty.block.salt;
        }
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
            need.let_pass(now_us - self.now_us);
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
        let need = self.needs.get_mut(&block).expect("a need stays while it has a place");
        need.note_progress(progress);
    }

    pub fn note_fetch(&mut self, block: BlockRef, outcome: Result<(), String>, time_us: u64) {
        let need = self.needs.get_mut(&block).expect("a need stays while it has a place");
        match (outcome, std::mem::take(&mut need.state)) {
            (Ok(()), state) => {
                // A second fetch mostly finds the copy there, and shows no speed.
                if let (State::Fetching { began_us }, false) = (state, need.is_doubted) {
                    self.places.of(block.shard).note_success(began_us, self.now_us);
                }
                (need.state, need.is_doubted, self.drought) = (State::Held, false, <_>::default());
                self.figures.fetched += 1;
                self.figures.fetch_us += time_us;
            }
            (Err(_), State::Cancelled) => {}
            (Err(error), _) => {
                if need.errors == 0 {
                    let BlockRef { shard, slot, .. } = block;
                    tracing::warn!(shard, slot, %error, "could not fetch a block's data");
                }
                need.note_error(self.now_us);
                self.drought.has_failed |= self.drought.is_trial(block);
                self.figures.fetch_errors += 1;
            }
        }
    }

    pub fn note_release(&mut self) {
        self.releasing = None;
    }

    /// Call it after each of the above.
    pub fn actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        self.cancel(&mut actions);
        // First, so that fetches which have swamped the source do not all begin again.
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
        let under_way = self.needs.iter().filter(|(_, need)| need.has_place());
        self.places.count(under_way.map(|(block, _)| block.shard));
        // Blocks that keep failing must not keep their shard's others from a first try.
        let mut duties = Vec::from_iter(&self.agenda.duties);
        duties.sort_by_key(|duty| self.needs[&duty.reference].errors);
        for duty in duties {
            let need = self.needs.get_mut(&duty.reference).expect("each duty has one");
            let is_free = self.releasing != Some(need.salt);
            if need.try_begin(duty, is_free, self.places.of(duty.block.shard), self.now_us) {
                self.kept.insert(need.salt, None);
                let holders = need.holders_for(self.me);
                actions.push(Action::Fetch { block: duty.block, holders });
            }
        }
        self.places.forget_ended_backlogs(self.now_us);
    }

    fn pass_on_the_hopeless(&mut self, actions: &mut Vec<Action>) {
        // No one waits for a head start.
        for duty in self.agenda.duties.iter().filter(|duty| duty.kind != DutyKind::HeadStart) {
            let need = self.needs.get_mut(&duty.reference).expect("each duty has one");
            // A block that it has read needs the data only if a lane has to run it again.
            let is_awaited = need.is_open && (duty.logged.is_none() || need.is_doubted);
            let shard = self.places.of(duty.block.shard);
            if is_awaited
                && !need.has_passed
                && need.gives_up(duty, shard, self.now_us, self.agenda.height_us)
            {
                let BlockRef { shard, slot, .. } = duty.reference;
                tracing::warn!(shard, slot, "passing on a block, since its data has not come");
                need.has_passed = true;
                self.figures.withheld += 1;
                actions.push(Action::Pass(duty.reference));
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
