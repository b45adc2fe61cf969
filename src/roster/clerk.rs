//! Which motions one validator makes and approves in order to close a gap.

use super::gap::Gap;
use lattice_ledger::{Ledger, Obstacle, OpenMotion};
use lattice_protocol::{
    Change, Digest, Election, Expiry, MAX_MOTION_CHANGES, Payroll, Proposal, SNAPSHOT_HEIGHTS,
    SlatePart, ValidatorId,
};

/// One motion can so hold each group of a gap.
const FEWEST_AUTHORS: usize = 4;
/// The others are its expiry, and its mark as a payroll.
const MOST_IN_A_PART: usize = MAX_MOTION_CHANGES - 2;
/// An approval cannot be taken back, so a motion must not long outlast the election that it was for.
const OPEN_FOR_US: u64 = 600_000_000;

pub struct Clerk {
    me: ValidatorId,
    /// The last turn in which it proposed, and the roster's election then. Another cannot wait for the next.
    turn: Option<(u64, Option<Change>)>,
}

/// A part of one group, with the mark that it requires.
fn completed(mut part: Vec<Change>) -> Vec<Change> {
    if part.iter().any(|change| change.stake().is_some()) {
        part.push(Payroll.into());
    }
    part
}

/// Whether it holds changes of one group, no more than those require, and a near expiry.
fn matches(open: &OpenMotion, gap: &Gap, ledger: &Ledger) -> bool {
    let Some((last, changes)) = open.motion.changes.split_last() else { return false };
    let is_part_of = |group: &[Change]| {
        let held = Vec::from_iter(group.iter().filter(|it| changes.contains(it)).cloned());
        !held.is_empty() && completed(held) == changes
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
    open.election().is_some()
        || open.motion.changes.iter().any(|it| it.gives_a_seat() || it.unseats().is_some())
}

/// Whether a further motion with this change would gain nothing. A liar can withdraw its own at the
/// last moment, so one that merely holds it is not enough.
fn is_in_hand(change: &Change, matching: &[&OpenMotion], ledger: &Ledger) -> bool {
    let holders = || matching.iter().filter(|open| open.motion.changes.contains(change));
    holders().count() > ledger.seats().faulty() || holders().any(|it| it.approved_height.is_some())
}

/// Whether a quorum has approved the roster's election. Another approval of it would begin it anew.
fn is_elected(gap: &Gap, ledger: &Ledger) -> bool {
    ledger.election().is_some_and(|(open, _)| open.election() == Some(Election::of(&gap.slate)))
}

/// Why the roster's election has missed a handover.
pub fn hindrance(gap: &Gap, ledger: &Ledger) -> Option<String> {
    let (open, _) =
        ledger.election().filter(|(_, it)| it.has_called() && is_elected(gap, ledger))?;
    let obstacle = ledger.obstacle(open)?;
    let Obstacle::Elected(seats) = &obstacle else { return Some(obstacle.to_string()) };
    let unready = ledger.candidates().filter(|(it, _)| seats.contains(&it.validator));
    Some(match Vec::from_iter(unready.map(|(_, address)| address)).join(", ") {
        addresses if addresses.is_empty() => obstacle.to_string(),
        addresses => format!("{obstacle}: see that `lattice node --join` runs at {addresses}"),
    })
}

impl Clerk {
    pub fn new(me: ValidatorId) -> Self {
        Self { me, turn: None }
    }

    /// The oldest comes first, so that all help the same motions to their quorums.
    pub fn approvals(&self, gap: &Gap, ledger: &Ledger) -> Vec<Digest> {
        let is_due = |open: &&OpenMotion| {
            open.approved_height.is_none()
                && !open.approvals.contains(self.me)
                && matches(open, gap, ledger)
                && !(open.election().is_some() && is_elected(gap, ledger))
        };
        let mut due = Vec::from_iter(ledger.open_motions().filter(is_due));
        due.sort_by_key(|open| open.expires_us);
        due.into_iter().map(|open| open.id).collect()
    }

    /// Validators take turns as authors, a few for each stretch between two snapshots. So 900 do not
    /// all send the same, and the absent cost one turn.
    fn place_among_authors(&self, ledger: &Ledger, height: u64) -> Option<usize> {
        let (seats, turn) = (ledger.seats(), height / SNAPSHOT_HEIGHTS);
        let authors = seats.count().div_ceil(MOST_IN_A_PART).max(FEWEST_AUTHORS);
        let own_lot = lot(turn, self.me);
        Some(seats.ids().filter(|&seat| lot(turn, seat) < own_lot).count())
            .filter(|&it| it < authors)
    }

    /// Its next motion, which may only withdraw one that the roster has outdated. Each author takes
    /// another part of the gap.
    pub fn proposal(&mut self, gap: &Gap, ledger: &Ledger, height: u64) -> Option<Proposal> {
        let own = || ledger.open_motions().filter(|open| open.author() == Some(self.me));
        if let Some(outdated) = own().find(|it| concerns_seats(it) && !matches(it, gap, ledger)) {
            return Some(Proposal {
                replaces: Some(outdated.id),
                ..ledger.proposal(self.me, Vec::new())
            });
        }
        let turn = Some((height / SNAPSHOT_HEIGHTS, gap.election.clone()));
        if own().any(|it| matches(it, gap, ledger)) || self.turn == turn || *gap == Gap::default() {
            return None;
        }
        let place = self.place_among_authors(ledger, height)?;
        let parts = parts(gap, ledger);
        // A few that have nothing else to do stand in for the election's author, who may be absent.
        let election = parts
            .first()
            .filter(|it| place < FEWEST_AUTHORS && it.first() == gap.election.as_ref());
        let part = parts.get(place).or(election)?.clone();
        self.turn = turn;
        let expiry = Expiry { time_us: ledger.now_us() + OPEN_FOR_US };
        Some(ledger.proposal(self.me, [completed(part), vec![expiry.into()]].concat()))
    }

    /// What the log lacks next of the approved election's slate.
    pub fn slate_part(&self, gap: &Gap, ledger: &Ledger, height: u64) -> Option<SlatePart> {
        let (_, slate) =
            ledger.election().filter(|(_, it)| !it.is_whole() && is_elected(gap, ledger))?;
        self.place_among_authors(ledger, height)?;
        Some(SlatePart::first_of(self.me, &gap.slate[slate.logged().len()..]))
    }
}

fn lot(turn: u64, seat: ValidatorId) -> Digest {
    Digest::of(&[&turn.to_be_bytes(), &seat.to_be_bytes()])
}

/// What is not in hand, in parts that each fit a motion. The first of every group comes first.
fn parts(gap: &Gap, ledger: &Ledger) -> Vec<Vec<Change>> {
    let matching = Vec::from_iter(ledger.open_motions().filter(|it| matches(it, gap, ledger)));
    let mut parts = Vec::new();
    for group in gap.groups() {
        let left = group.iter().filter(|change| !is_in_hand(change, &matching, ledger));
        let left = Vec::from_iter(left.cloned());
        let Some(first) = left.first() else { continue };
        // A new shard must have the next number, so later ones wait until these have passed.
        let most = if first.shard().is_some() { 1 } else { usize::MAX };
        let chunks = left.chunks(MOST_IN_A_PART).take(most).map(<[_]>::to_vec);
        parts.extend(chunks.enumerate());
    }
    parts.sort_by_key(|&(index, _)| index);
    parts.into_iter().map(|(_, part)| part).collect()
}
