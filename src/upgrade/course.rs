//! The one rule by which a node on an earlier release's files chooses what to run
//! (`journal/one-rule-for-the-release.md`).

use lattice_node::Stance;
use lattice_protocol::Seats;

/// How many other seats have lately answered in each [`Stance`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub previous: usize,
    pub either: usize,
    pub waiting: usize,
    pub upgraded: usize,
}

impl FromIterator<Stance> for Tally {
    fn from_iter<T: IntoIterator<Item = Stance>>(stances: T) -> Self {
        let mut tally = Self::default();
        for stance in stances {
            *match stance {
                Stance::Previous => &mut tally.previous,
                Stance::Either => &mut tally.either,
                Stance::Waiting => &mut tally.waiting,
                Stance::Upgraded => &mut tally.upgraded,
            } += 1;
        }
        tally
    }
}

impl Tally {
    pub fn for_previous(self) -> usize {
        self.previous + self.either
    }

    /// A node whose child runs cannot be told from one that has only the previous release.
    pub fn for_this(self) -> usize {
        self.either + self.waiting + self.upgraded
    }
}

/// What a node knows of itself.
#[derive(Clone, Copy)]
pub struct Standing {
    pub has_seat: bool,
    /// It was started with `--previous`.
    pub has_previous: bool,
    /// It knows of a switch that has not lapsed.
    pub is_called: bool,
    /// Its files may be a snapshot, on which a quorum of the previous release could replace verdicts.
    pub may_be_restored: bool,
}

/// How long a node has listened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Listened {
    Briefly,
    /// All who are up have answered.
    ToAll,
    /// Those who were on their way have come, too.
    ToTheEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    RunPrevious,
    /// It runs nothing, and so shows the others that it has this release.
    Wait,
    /// For good.
    TakeFiles,
}

impl Standing {
    pub fn stance(self) -> Stance {
        if self.has_previous && !self.may_be_restored { Stance::Either } else { Stance::Waiting }
    }

    pub fn course(self, others: Tally, seats: &Seats, listened: Listened) -> Course {
        let is_quorum = |others| others + usize::from(self.has_seat) >= seats.quorum();
        // Others that are a quorum by themselves go on whatever this node's files are.
        let may_run_previous =
            self.has_previous && (!self.may_be_restored || others.previous >= seats.quorum());
        let can_previous_go_on = match may_run_previous {
            true => is_quorum(others.for_previous()),
            false => others.for_previous() >= seats.quorum(),
        };
        let is_known =
            listened >= Listened::ToAll || others.waiting + others.upgraded > seats.faulty();
        let is_due = self.is_called || (!can_previous_go_on && is_known);
        // That peer may have heard nodes to which this one has no direct link.
        let follows = self.is_called && others.upgraded > 0 && !can_previous_go_on && is_known;
        if (is_due && is_quorum(others.for_this())) || follows || others.upgraded > seats.faulty() {
            return Course::TakeFiles;
        }
        if listened < Listened::ToTheEnd {
            return Course::Wait;
        }
        let is_split = !can_previous_go_on && is_quorum(others.for_this() + others.previous);
        let is_early = others.for_previous() > seats.faulty();
        match may_run_previous {
            true if is_split && self.has_seat => Course::Wait,
            true => Course::RunPrevious,
            false if is_early => Course::Wait,
            false => Course::TakeFiles,
        }
    }
}

#[cfg(test)]
mod tests;
