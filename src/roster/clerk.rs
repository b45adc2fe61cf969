//! Which motions one validator makes and approves in order to close a gap.

use super::gap::Gap;
use lattice_ledger::{Ledger, Obstacle, OpenMotion, with_fitting_rules};
use lattice_protocol::{
    Change, Digest, Expiry, MAX_MOTION_CHANGES, Payroll, Proposal, SNAPSHOT_HEIGHTS, ValidatorId,
};
use std::collections::BTreeSet;

/// One motion can so hold each group of a gap.
const FEWEST_AUTHORS: usize = 4;
/// How long a motion's newcomers wait for those of them who do not arrive.
const PATIENCE_HEIGHTS: u64 = SNAPSHOT_HEIGHTS;
/// The others are its expiry, and its rules or its mark as a payroll.
const MOST_IN_A_PART: usize = MAX_MOTION_CHANGES - 2;
/// An approval cannot be taken back, so a motion must not long outlast the election that it was for.
const OPEN_FOR_US: u64 = 600_000_000;

pub struct Clerk {
    me: ValidatorId,
    /// The last turn in which it proposed.
    turn: Option<u64>,
    /// The seatings whose newcomers it has seen asked to arrive in vain.
    absent: Vec<Change>,
}

/// A part of one group, with the mark or the rules that it requires.
fn completed(ledger: &Ledger, mut part: Vec<Change>) -> Vec<Change> {
    if part.iter().any(|change| change.stake().is_some()) {
        part.push(Payroll.into());
    }
    with_fitting_rules(&ledger.coming_rules(), part)
}

/// Whether it holds changes of one group, no more than those require, and a near expiry.
fn matches(open: &OpenMotion, gap: &Gap, ledger: &Ledger) -> bool {
    let Some((last, changes)) = open.motion.changes.split_last() else { return false };
    let is_part_of = |group: &[Change]| {
        let held = Vec::from_iter(group.iter().filter(|it| changes.contains(it)).cloned());
        !held.is_empty() && completed(ledger, held) == changes
    };
    last.expiry().is_some_and(|time_us| time_us <= ledger.now_us() + OPEN_FOR_US)
        && gap.groups().into_iter().any(is_part_of)
}

/// A motion on seats that the roster does not ask for, and that liars could pass or complete.
pub fn contrary_motion(gap: &Gap, ledger: &Ledger) -> Option<Digest> {
    let may_pass = |open: &&OpenMotion| {
        open.approved_height.is_some() || open.approvals.count() > ledger.seats().faulty()
    };
    let mut motions = ledger.open_motions().filter(may_pass);
    motions.find(|open| concerns_seats(open) && !matches(open, gap, ledger)).map(|open| open.id)
}

/// Whether it would take the network away from a roster, if it does not match it.
fn concerns_seats(open: &OpenMotion) -> bool {
    open.motion.changes.iter().any(|it| it.gives_a_seat() || it.unseats().is_some())
}

/// Whether a further motion with this change would gain nothing. A liar can withdraw its own at the
/// last moment, so one that merely holds it is not enough.
fn is_in_hand(change: &Change, matching: &[&OpenMotion], ledger: &Ledger, height: u64) -> bool {
    let holders = || matching.iter().filter(|open| open.motion.changes.contains(change));
    let awaits_it = |open: &&OpenMotion| {
        let has_arrived = change.validator().is_some_and(|seat| open.arrived.contains(seat));
        open.approved_height.is_some_and(|since| !has_arrived || height < since + PATIENCE_HEIGHTS)
    };
    let awaits_novices = |open: &&_| matches!(ledger.obstacle(open), Some(Obstacle::Novices(_)));
    holders().count() > ledger.seats().faulty()
        || holders().any(awaits_novices)
        || (change.gives_a_seat() && holders().any(awaits_it))
}

/// Whether the newcomer of this seating has long been asked to arrive.
fn is_overdue(seating: &Change, ledger: &Ledger, height: u64) -> bool {
    ledger.open_motions().any(|open| {
        open.approved_height.is_some_and(|since| height >= since + PATIENCE_HEIGHTS)
            && open.motion.changes.contains(seating)
            && seating.validator().is_some_and(|seat| !open.arrived.contains(seat))
            && ledger.novices_awaited_by(open).is_empty()
    })
}

fn seats_in_a_part(ledger: &Ledger) -> usize {
    ledger.rules().seats_given_at_once().min(MOST_IN_A_PART)
}

/// Why a motion that has long had its quorum has not passed.
fn hindrance(open: &OpenMotion, ledger: &Ledger, height: u64) -> Option<String> {
    open.approved_height.filter(|since| height >= since + PATIENCE_HEIGHTS)?;
    let addresses = Vec::from_iter(open.awaited().map(|(_, address)| address));
    let silence = || format!("no `lattice node --join` answers at {}", addresses.join(", "));
    let obstacle = ledger.obstacle(open).map(|obstacle| obstacle.to_string());
    obstacle.or((!addresses.is_empty()).then(silence))
}

/// What holds up the motions that match the roster.
pub fn hindrances(gap: &Gap, ledger: &Ledger, height: u64) -> BTreeSet<String> {
    let matching = ledger.open_motions().filter(|open| matches(open, gap, ledger));
    matching.filter_map(|open| hindrance(open, ledger, height)).collect()
}

impl Clerk {
    pub fn new(me: ValidatorId) -> Self {
        Self { me, turn: None, absent: Vec::new() }
    }

    /// The oldest comes first, so that all help the same motions to their quorums.
    pub fn approvals(&mut self, gap: &Gap, ledger: &Ledger, height: u64) -> Vec<Digest> {
        let is_absent = |it: &&Change| self.absent.contains(it) || is_overdue(it, ledger, height);
        self.absent = gap.seatings.iter().filter(is_absent).cloned().collect();
        let is_due = |open: &&OpenMotion| {
            open.approved_height.is_none()
                && !open.approvals.contains(self.me)
                && matches(open, gap, ledger)
                && !self.splits_needlessly(&open.motion.changes, gap, ledger)
        };
        let mut due = Vec::from_iter(ledger.open_motions().filter(is_due));
        due.sort_by_key(|open| open.expires_us);
        due.into_iter().map(|open| open.id).collect()
    }

    /// With a part of an election, liars could seat their newcomers and keep their leavers. One who does
    /// not arrive is among the elected set's faulty already.
    fn splits_needlessly(&self, changes: &[Change], gap: &Gap, ledger: &Ledger) -> bool {
        let is_held = |change: &Change| changes.contains(change);
        [&gap.seatings, &gap.vacatings].into_iter().any(|group| {
            group.len() <= seats_in_a_part(ledger)
                && group.iter().any(is_held)
                && !group.iter().all(|it| is_held(it) || self.absent.contains(it))
        })
    }

    /// Its next motion, which may only withdraw one that the roster has outdated.
    ///
    /// Validators take turns as authors, a few for each stretch between two snapshots, and each takes
    /// another part of the gap. So 900 do not all propose the same, and the absent cost one turn.
    pub fn proposal(&mut self, gap: &Gap, ledger: &Ledger, height: u64) -> Option<Proposal> {
        let own = || ledger.open_motions().filter(|open| open.author() == Some(self.me));
        // What has become a mere part gets no more approvals, yet would keep its changes in hand.
        let is_outdated = |open: &OpenMotion| {
            !matches(open, gap, ledger)
                || (open.approved_height.is_none()
                    && self.splits_needlessly(&open.motion.changes, gap, ledger))
        };
        if let Some(outdated) = own().find(|it| concerns_seats(it) && is_outdated(it)) {
            return Some(Proposal {
                replaces: Some(outdated.id),
                ..ledger.proposal(self.me, Vec::new())
            });
        }
        // One that is held up makes way, or a few absent newcomers would take up every author.
        if own().any(|it| matches(it, gap, ledger) && hindrance(it, ledger, height).is_none()) {
            return None;
        }
        let (seats, turn) = (ledger.seats(), height / SNAPSHOT_HEIGHTS);
        let authors = seats.count().div_ceil(MOST_IN_A_PART).max(FEWEST_AUTHORS);
        if self.turn == Some(turn) || *gap == Gap::default() {
            return None;
        }
        let own_lot = lot(turn, self.me);
        let place = Some(seats.ids().filter(|&seat| lot(turn, seat) < own_lot).count());
        let part = parts(gap, ledger, height).into_iter().nth(place.filter(|&it| it < authors)?)?;
        if self.splits_needlessly(&part, gap, ledger) {
            return None;
        }
        self.turn = Some(turn);
        let expiry = Expiry { time_us: ledger.now_us() + OPEN_FOR_US };
        Some(ledger.proposal(self.me, [completed(ledger, part), vec![expiry.into()]].concat()))
    }
}

fn lot(turn: u64, seat: ValidatorId) -> Digest {
    Digest::of(&[&turn.to_be_bytes(), &seat.to_be_bytes()])
}

/// What is not in hand, in parts that each fit a motion. The first of every group comes first.
fn parts(gap: &Gap, ledger: &Ledger, height: u64) -> Vec<Vec<Change>> {
    let matching = Vec::from_iter(ledger.open_motions().filter(|it| matches(it, gap, ledger)));
    let at_once = seats_in_a_part(ledger);
    let mut parts = Vec::new();
    for group in gap.groups() {
        let left = group.iter().filter(|change| !is_in_hand(change, &matching, ledger, height));
        let left = Vec::from_iter(left.cloned());
        let Some(first) = left.first() else { continue };
        let size = if first.validator().is_some() { at_once } else { MOST_IN_A_PART };
        // A new shard must have the next number, so later ones wait until these have passed.
        let most = if first.shard().is_some() { 1 } else { usize::MAX };
        let mut chunks = Vec::from_iter(left.chunks(size).take(most).map(<[_]>::to_vec));
        // There may be more than there are authors, and the first may never pass.
        let turn = height / SNAPSHOT_HEIGHTS;
        chunks.sort_by_cached_key(|chunk| chunk[0].validator().map(|seat| lot(turn, seat)));
        parts.extend(chunks.into_iter().enumerate());
    }
    parts.sort_by_key(|&(index, _)| index);
    parts.into_iter().map(|(_, part)| part).collect()
}
