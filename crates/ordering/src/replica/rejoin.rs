//! Whom a node believes about how far the network is, as it starts (`docs/recovery.md`, rules S1 to S5).
//!
//! A finalization rests on a quorum's locks. Only a node that has all of its own can say that the log
//! got no further, so the answers must include such a node from every possible quorum. No node is
//! taken for one without evidence, and a node that lacks it waits.
//!
//! A disk that has gone back in time looks like any other, and its witnesses may be down or wiped. So
//! a node that has been stopped is believed only if it is one of what a power cut leaves: a whole
//! quorum with their own records, which have checked theirs against its disk, as it has against theirs.
//!
//! - **S1** A node replays its journal, and asks its peers how far the network is. A claim counts
//!   only with its certificate.
//! - **S2** It *joins* once a quorum has answered, of which `f + 1` are intact. A final batch has
//!   `q` locks, so one of those knows of it.
//! - **S3** A node that has been stopped first *listens*: until all have answered, or for 3 s if
//!   only a quorum has. Proof of a later era starts that again.
//! - **S4** Its record is *confirmed* once a whole quorum is intact or has said: "I have my own
//!   record, have listened, and have heard you". That is what a power cut leaves.
//! - **S5** A node in doubt may have a forgotten vote lying with a leader. So it only helps to end
//!   that term, asks again, and takes its lock from the answers. Its record is its own again once a
//!   newer batch is notarized and any hold is over.
//! - **S6** It fetches what it lacks, and then votes. If no one who is up has the history, the
//!   network waits.
//! - **S7** It answers clients once it has a finalization newer than those answers and than the end
//!   of any hold. That covers all that any client was shown.
//!
//! A node that has joined, and has run ever since, is intact. For any other, that depends on its
//! record.
//!
//! | The record | Its node is intact |
//! |---|---|
//! | Is the file that the node wrote, or that `init` made, or is a new operator's whom `f + 1` validators have greeted | Once it has listened and is confirmed |
//! | Has had `trust` run on it, or is a new operator's whose node has run since that greeting | Once it has listened |
//! | Was left by 0.5.0 or an earlier release, whose witnesses may be unable to speak | Once all have answered on this release and it is confirmed |
//! | Is missing, damaged, reset, rolled back, a copy, or under another `/etc/machine-id` | No: it is in doubt |

mod credences;
#[cfg(test)]
mod tests;

pub use credences::Credence;

use crate::{Progress, term::last_view_of_term};
use credences::Standings;
use lattice_protocol::{Rules, Seats, ValidatorId};
use serde::{Deserialize, Serialize};

/// What a node knows of its signing record from its own disk. It is saved with the record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// It is missing, or a copy, or may be as old as those of peers that have gone back.
    #[default]
    Lost,
    /// It is in the file that this node wrote, though an old disk that comes back looks the same.
    Own,
    /// It is known to lack votes: a peer has shown one, or it was reset or damaged.
    RolledBack,
    /// Release 0.5.0 or an earlier one left it. It may be a copy, or have witnesses that still run such a
    /// release and cannot be heard. So it counts only once all have answered.
    Inherited,
    /// Its operator has made it for the start of a history, and the node has not joined since.
    First,
    /// Its operator has said that it has all this validator's votes.
    Trusted,
}

impl Claim {
    /// Whether nothing says that the record lacks a vote.
    pub(super) fn is_own(self) -> bool {
        matches!(self, Self::Own | Self::First | Self::Trusted)
    }
}

/// Who has answered, this node included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answers {
    pub all: usize,
    /// Those that are believed.
    pub intact: usize,
}

impl Answers {
    /// So many leave no quorum among the rest.
    pub fn intact_needed(rules: &Rules) -> usize {
        rules.faulty() + 1
    }
}

/// What a node goes by, besides its claim and the answers.
#[derive(Clone, Copy)]
pub struct Outlook<'a> {
    pub seats: &'a Seats,
    pub ours: Progress,
    /// Whether distant peers have had the time to answer.
    pub has_listened: bool,
    /// Whether it knows of any batch of the history in force.
    pub has_begun: bool,
    /// See [`Credence::Behind`].
    pub is_behind: bool,
}

/// With this node.
fn is_backed(answers: &Standings, Outlook { seats, has_begun, .. }: Outlook) -> bool {
    answers.count(|credence| credence.is_backing(has_begun)) + 1 >= seats.quorum()
}

/// A node in doubt may have cast a finalize vote up to the `forgotten` view, which a leader may still
/// hold. So it asks again, of peers that are past it and will add none of theirs.
pub struct SecondRound {
    forgotten: u64,
    answers: Standings,
}

pub enum Rejoin {
    Asking { answers: Standings, second: Option<SecondRound> },
    Joined { view: u64 },
}

impl Rejoin {
    pub fn new() -> Self {
        Self::Asking { answers: Standings::default(), second: None }
    }

    pub fn is_asking(&self, ours: Progress) -> bool {
        let Self::Asking { second, .. } = self else { return false };
        second.as_ref().is_none_or(|round| round.forgotten < ours.view)
    }

    /// Those that count toward the end of the present round.
    fn round(&self) -> Option<&Standings> {
        let Self::Asking { answers, second } = self else { return None };
        Some(second.as_ref().map_or(answers, |round| &round.answers))
    }

    pub fn answer_of(&self, peer: ValidatorId) -> Option<Credence> {
        self.round()?.of(peer)
    }

    /// Takes a fresh answer, once we have come as far as it claims.
    pub fn note(&mut self, peer: ValidatorId, credence: Credence, theirs: Progress) {
        let Self::Asking { answers, second } = self else { return };
        answers.insert(peer, credence);
        if let Some(round) = second.as_mut().filter(|round| theirs.view > round.forgotten) {
            round.answers.insert(peer, credence);
        }
    }

    fn has_heard_all(&self, seats: &Seats) -> bool {
        matches!(self, Self::Asking { answers, .. } if answers.len() + 1 == seats.count())
    }

    /// Whether it is in the first round, and too few have answered.
    pub fn lacks_a_quorum(&self, seats: &Seats) -> bool {
        matches!(self, Self::Asking { answers, second: None } if answers.len() + 1 < seats.quorum())
    }

    /// Whether every peer that is up has had its say.
    pub fn has_heard_enough(&self, Outlook { seats, has_listened, .. }: Outlook) -> bool {
        let Self::Asking { answers, .. } = self else { return true };
        self.has_heard_all(seats) || (answers.len() + 1 >= seats.quorum() && has_listened)
    }

    /// Tells the answers that must get better before this node can take its next step. While it
    /// listens, so do the peers that started with it.
    pub fn awaited(&self, outlook: Outlook) -> impl Fn(Credence) -> bool + use<> {
        let is_backed = matches!(self, Self::Asking { answers, .. } if is_backed(answers, outlook));
        let (has_listened, has_begun) = (self.has_heard_enough(outlook), outlook.has_begun);
        move |it| has_listened && !if is_backed { it.is_intact() } else { it.is_backing(has_begun) }
    }

    /// This node's own. A second round does not lessen it: peers may need it to end their first.
    fn credence(&self, claim: Claim, outlook: Outlook) -> Credence {
        let Self::Asking { answers, .. } = self else { return Credence::Sure };
        let (seats, has_heard_enough) = (outlook.seats, self.has_heard_enough(outlook));
        let own = if is_backed(answers, outlook) { Credence::Intact } else { Credence::Own };
        match claim {
            Claim::Trusted if has_heard_enough => Credence::Intact,
            Claim::Own | Claim::First if has_heard_enough && outlook.is_behind => Credence::Behind,
            Claim::First if !outlook.has_begun => Credence::First,
            Claim::Own | Claim::First if has_heard_enough => own,
            Claim::Own | Claim::First => Credence::Listening,
            Claim::Inherited if self.has_heard_all(seats) => own,
            _ => Credence::Doubtful,
        }
    }

    /// What this node tells `asker`. One that it has not heard, or that has come further since, may
    /// hold the very signature that shows its record to be old.
    pub fn standing_before(
        &self,
        (asker, theirs): (ValidatorId, Progress),
        claim: Claim,
        outlook: Outlook,
    ) -> Credence {
        let Self::Asking { answers, .. } = self else { return Credence::Sure };
        let has_heard = answers.of(asker).is_some() && !theirs.is_ahead_of(&outlook.ours);
        match self.credence(claim, outlook) {
            Credence::Own | Credence::Behind | Credence::Intact if !has_heard => {
                Credence::Listening
            }
            credence => credence,
        }
    }

    fn count(&self, own: Credence, outlook: Outlook) -> Option<Answers> {
        let answers = self.round()?;
        let count = |is_counted: &dyn Fn(Credence) -> bool| {
            answers.count(is_counted) + usize::from(is_counted(own))
        };
        // First records may be a machine's image, taken just after `init`.
        let may_begin = !outlook.has_begun
            && self.has_heard_enough(outlook)
            && count(&|it| it.is_backing(false)) >= outlook.seats.quorum();
        let intact = count(&|it| it.is_intact() || (it == Credence::First && may_begin));
        Some(Answers { all: answers.len() + 1, intact })
    }

    /// During the first round.
    pub fn answers(&self, claim: Claim, outlook: Outlook) -> Option<Answers> {
        self.count(self.credence(claim, outlook), outlook).filter(|_| self.is_in_first_round())
    }

    pub fn is_in_first_round(&self) -> bool {
        matches!(self, Self::Asking { second: None, .. })
    }

    /// Ends the round of asking if the answers allow, and then returns the last view in which this
    /// node must not vote.
    pub fn end_round(&mut self, claim: Claim, outlook: Outlook) -> Option<u64> {
        let (Outlook { seats, ours, .. }, own) = (outlook, self.credence(claim, outlook));
        let Answers { all, intact } = self.count(own, outlook)?;
        let Self::Asking { second, .. } = self else { return None };
        if all < seats.quorum() || intact <= seats.faulty() {
            return None;
        }
        let knows_its_votes = match claim {
            Claim::Own | Claim::Trusted => true,
            // An operator may have run `init` on a wiped machine.
            Claim::First => !outlook.has_begun,
            Claim::Inherited => own != Credence::Doubtful,
            Claim::Lost | Claim::RolledBack => false,
        };
        if knows_its_votes || second.is_some() {
            let voted = second.as_ref().map_or(ours.view, |round| round.forgotten);
            *self = Self::Joined { view: ours.view };
            return Some(voted);
        }
        // Rule S5. One who answered has been in every view that was notarized. This node may also have
        // cast a notarize vote in the next term's first view, but a second one there cannot fork the log.
        let forgotten = last_view_of_term(ours.view);
        *second = Some(SecondRound { forgotten, answers: Standings::default() });
        Some(forgotten)
    }

    pub fn joined(&self) -> Option<u64> {
        let Self::Joined { view } = self else { return None };
        Some(*view)
    }
}
