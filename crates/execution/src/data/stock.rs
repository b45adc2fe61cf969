//! Which data a validator fetches next, when it stops waiting for some, and when some may go.

use crate::{
    Fault, LaneFigures, LocalError,
    job::{FEWEST_TRIES, back_off_us, overdue_before_us},
    team::SILENCES_SHOWN,
};
use lattice_ledger::{Ledger, OpenBlock, Vote};
use lattice_planner::{Agenda, Duty, DutyKind, Priority};
use lattice_protocol::{Block, BlockRef, Digest, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// A shard can always have one fetch under way. Its further ones take places that all shards share.
const PLACES_OF_A_SHARD: usize = 4;
const SHARED_PLACES: usize = 32;
/// Once all of a shard's fetches are this old, its other blocks need no place, or they would miss their
/// minute. The ledger bounds their number. Any sooner, they would swamp a source that is only slow.
const STUCK_AFTER_US: u64 = 20_000_000;
/// A block that is first tried when its data is already due gets this long. Less would get good
/// blocks rejected in a backlog, and more would leave a missing one no verdict within its minute.
const LEAST_WAIT_US: u64 = 10_000_000;
const STALLED_AFTER_US: u64 = 10_000_000;
/// The verdict that a node works from may yet be lost with its batch, and its peers may be behind.
const KEPT_FOR_US: u64 = 10_000_000;

pub(super) enum Action {
    /// [`Stock::note_fetch`] must follow, even if it is cancelled.
    Fetch(Block, Vec<ValidatorId>),
    Cancel(BlockRef),
    Pass(BlockRef),
    /// [`Stock::note_release`] must follow.
    Release(BTreeSet<Digest>),
}

/// Like a lane, it has no clock but the log's.
#[derive(Default)]
pub(super) struct Stock {
    me: ValidatorId,
    agenda: Agenda,
    now_us: u64,
    needs: BTreeMap<BlockRef, Need>,
    /// The salts whose data the source may have, and since when no validator has needed each.
    kept: BTreeMap<Digest, Option<u64>>,
    releasing: BTreeSet<Digest>,
    /// Blocks in a row that others could run, and whose data did not come here.
    misses: u32,
    figures: LaneFigures,
}

/// One block's. Blocks with the same salt share none, or one shard could hold up another's.
#[derive(Default)]
struct Need {
    salt: Digest,
    state: State,
    has_duty: bool,
    is_open: bool,
    /// Whether it is fetched even for a duty that waits for spare time.
    is_worth_hedging: bool,
    holders: Vec<ValidatorId>,
    /// Since when it has been tried. A block that only waits for a place is not missing.
    since_us: Option<u64>,
    errors: u32,
    rests_until_us: u64,
    /// When a try last failed, once there have been enough to give up after.
    exhausted_us: Option<u64>,
    has_passed: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Lacking,
    Fetching,
    Cancelled,
    Held,
}

impl Need {
    fn follow(&mut self, ledger: &Ledger, open: &OpenBlock, me: ValidatorId) {
        let has_run = |&id: &ValidatorId| {
            open.has_reported(id) || !matches!(open.vote(id), Vote::Silent | Vote::Unable)
        };
        let others = open.order.validators.iter().copied().filter(|&id| id != me);
        let holders = Vec::from_iter(others.filter(has_run));
        if holders.len() > self.holders.len() {
            self.rests_until_us = 0;
        }
        self.holders = holders;
        // Every idle lane is invited to a block that has no answer (W9). Its seats may be dead. But if
        // a slow producer is the cause, a fetch by each would slow it until none got the data.
        let is_stalled = ledger.now_us() >= open.logged_us + STALLED_AFTER_US;
        let mut front =
            open.order.validators.iter().take(2 * open.sample(ledger.rules_of(open)).len());
        self.is_worth_hedging =
            open.count_votes(Vote::is_cast) > 0 || (is_stalled && front.any(|&id| id == me));
    }

    fn is_wanted_for(&self, duty: &Duty) -> bool {
        match duty.priority {
            Priority::IfBegun => false,
            Priority::Spare => self.is_worth_hedging || duty.is_owed,
            _ => true,
        }
    }

    fn was_tried_for(&self, time_us: u64, now_us: u64) -> bool {
        self.since_us.is_some_and(|since_us| now_us >= since_us + time_us)
    }

    fn has_place(&self) -> bool {
        matches!(self.state, State::Fetching | State::Cancelled)
    }

    fn holders_for(&self, me: ValidatorId) -> Vec<ValidatorId> {
        let mut holders = self.holders.clone();
        let turn = usize::from(me) + self.errors as usize;
        holders.rotate_left(turn.checked_rem(self.holders.len()).unwrap_or(0));
        holders
    }
}

/// The fetches that are under way, by shard.
#[derive(Default)]
struct Places(BTreeMap<u16, Taken>);

struct Taken {
    count: usize,
    is_stuck: bool,
}

impl Places {
    fn take(&mut self, shard: u16, is_stuck: bool) {
        let taken = self.0.entry(shard).or_insert(Taken { count: 0, is_stuck });
        *taken = Taken { count: taken.count + 1, is_stuck: taken.is_stuck && is_stuck };
    }

    fn try_take(&mut self, shard: u16) -> bool {
        let shared =
            || self.0.values().map(|it| it.count.min(PLACES_OF_A_SHARD) - 1).sum::<usize>();
        match self.0.get(&shard) {
            Some(own) if own.is_stuck => return true,
            Some(own) if own.count >= PLACES_OF_A_SHARD || shared() >= SHARED_PLACES => {
                return false;
            }
            _ => self.take(shard, false),
        }
        true
    }
}

impl Stock {
    pub fn new(me: ValidatorId, held: Vec<Digest>) -> Self {
        Self { me, kept: held.into_iter().map(|salt| (salt, None)).collect(), ..Self::default() }
    }

    pub fn follow(&mut self, ledger: &Ledger, agenda: Agenda) {
        self.needs.values_mut().for_each(|need| need.has_duty = false);
        for duty in &agenda.duties {
            let need = self.needs.entry(duty.reference).or_default();
            (need.salt, need.has_duty) = (duty.block.salt, true);
        }
        self.needs.retain(|block, need| {
            let open =
                ledger.open_block(block.shard, block.slot).filter(|it| it.reference == *block);
            need.is_open = open.is_some();
            if need.state == State::Held {
                return need.has_duty || need.is_open;
            }
            open.into_iter().for_each(|open| need.follow(ledger, open, self.me));
            let stays = need.has_duty || need.has_place();
            self.misses += u32::from(!stays && need.errors > 1 && !need.holders.is_empty());
            stays
        });
        (self.agenda, self.now_us) = (agenda, ledger.now_us());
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

    pub fn note_fetch(&mut self, block: BlockRef, outcome: Result<(), LocalError>, time_us: u64) {
        let need = self.needs.get_mut(&block).expect("a need stays while it has a place");
        let was_cancelled = std::mem::take(&mut need.state) == State::Cancelled;
        match outcome {
            Ok(()) => {
                (need.state, self.misses) = (State::Held, 0);
                self.figures.fetched += 1;
                self.figures.fetch_us += time_us;
            }
            Err(_) if was_cancelled => {}
            Err(error) => {
                if need.errors == 0 {
                    let BlockRef { shard, slot, .. } = block;
                    tracing::warn!(shard, slot, %error, "could not fetch a block's data");
                }
                need.rests_until_us = self.now_us + back_off_us(need.errors);
                need.errors += 1;
                need.exhausted_us = (need.errors >= FEWEST_TRIES).then_some(self.now_us);
                self.figures.fetch_errors += 1;
            }
        }
    }

    pub fn note_release(&mut self) {
        self.releasing.clear();
    }

    /// Call it after each of the above.
    pub fn actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        self.cancel_and_begin(&mut actions);
        self.pass_on_the_overdue(&mut actions);
        if self.releasing.is_empty() {
            let is_due = |us: &u64| self.now_us >= us + KEPT_FOR_US;
            let unused = self.kept.extract_if(.., |_, us| us.as_ref().is_some_and(is_due));
            self.releasing = unused.map(|(salt, _)| salt).collect();
            if !self.releasing.is_empty() {
                actions.push(Action::Release(self.releasing.clone()));
            }
        }
        actions
    }

    fn cancel_and_begin(&mut self, actions: &mut Vec<Action>) {
        let mut places = Places::default();
        for (&block, need) in self.needs.iter_mut().filter(|(_, need)| need.has_place()) {
            places.take(block.shard, need.was_tried_for(STUCK_AFTER_US, self.now_us));
            if !need.has_duty && need.state == State::Fetching {
                need.state = State::Cancelled;
                actions.push(Action::Cancel(block));
            }
        }
        // Blocks that keep failing must not keep their shard's others from a first try.
        let mut duties = Vec::from_iter(&self.agenda.duties);
        duties.sort_by_key(|duty| self.needs[&duty.reference].errors);
        for duty in duties {
            let need = self.needs.get_mut(&duty.reference).expect("each duty has one");
            if need.state != State::Lacking {
                continue;
            }
            let is_wanted = need.is_wanted_for(duty);
            need.since_us = need.since_us.filter(|_| is_wanted);
            if is_wanted
                && need.rests_until_us <= self.now_us
                && !self.releasing.contains(&need.salt)
                && places.try_take(duty.block.shard)
            {
                need.since_us.get_or_insert(self.now_us);
                need.state = State::Fetching;
                self.kept.insert(need.salt, None);
                actions.push(Action::Fetch(duty.block, need.holders_for(self.me)));
            }
        }
    }

    fn pass_on_the_overdue(&mut self, actions: &mut Vec<Action>) {
        // No one waits for a head start, and a lane answers for a block that it has read.
        let is_awaited = |duty: &&Duty| duty.kind != DutyKind::HeadStart && duty.logged.is_none();
        for duty in self.agenda.duties.iter().filter(is_awaited) {
            let need = self.needs.get_mut(&duty.reference).expect("each duty has one");
            let was_overdue =
                |at_us| duty.logged_us < overdue_before_us(at_us, self.agenda.height_us);
            let has_waited = need.was_tried_for(LEAST_WAIT_US, self.now_us);
            let is_hopeless = (has_waited && was_overdue(self.now_us))
                || need.exhausted_us.is_some_and(was_overdue);
            if is_hopeless && need.is_open && need.state != State::Held && !need.has_passed {
                let BlockRef { shard, slot, .. } = duty.reference;
                tracing::warn!(shard, slot, "passing on a block, since its data has not come");
                need.has_passed = true;
                self.figures.withheld += 1;
                actions.push(Action::Pass(duty.reference));
            }
        }
    }

    /// What the lanes can work on. A report may follow from a logged reading, without any run.
    pub fn ready_agenda(&self) -> Agenda {
        let mut agenda = self.agenda.clone();
        agenda.duties.retain(|duty| self.is_held(duty) || duty.logged.is_some());
        agenda
    }

    fn is_held(&self, duty: &Duty) -> bool {
        self.needs[&duty.reference].state == State::Held
    }

    pub fn figures(&self) -> LaneFigures {
        let lacking = self.agenda.duties.iter().filter(|duty| !self.is_held(duty));
        let awaited = lacking.filter(|duty| self.needs[&duty.reference].is_wanted_for(duty));
        let fault = (self.misses >= SILENCES_SHOWN).then_some(Fault::Data);
        LaneFigures { awaiting_data: awaited.count() as u64, fault, ..self.figures }
    }
}
