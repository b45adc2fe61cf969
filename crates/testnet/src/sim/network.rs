//! What the simulated log asks of the network under it: how long things take.

use super::faults::Condition;
use crate::records::Measurements;
use lattice_protocol::{Entry, ValidatorId};
use rand_chacha::ChaCha8Rng;

/// An entry that is not logged yet.
pub(super) struct Offer {
    pub entry: Entry,
    /// When it was signed or submitted.
    pub made_us: u64,
    /// When any leader first had it.
    pub waits_from_us: u64,
    /// When the present leader has it.
    pub arrives_us: u64,
}

#[derive(Default)]
pub(super) struct Term {
    pub number: u64,
    /// Who makes the next height. `None` while there is no quorum.
    pub leader: Option<ValidatorId>,
    /// For each of its heights, the time since the height before.
    pub steps_us: Vec<u64>,
}

/// The latest height, as the next one's leader knows it.
#[derive(Clone, Copy)]
pub(super) struct Opening {
    /// When it takes the batch to have been proposed. The pace counts from here.
    pub proposed_us: u64,
    /// From when it saw the batch until it had the notarization.
    pub round_us: u64,
    /// The soonest that it can propose.
    pub earliest_us: u64,
}

/// For each view the log calls one of `propose`, `lose_leader` and `stand_still`. The methods
/// after those tell of the latest view. `all` is every validator's condition.
pub(super) trait Network {
    /// When `leader` gets an entry that is made at `at_us`.
    fn deliver(
        &mut self,
        at_us: u64,
        entry: &Entry,
        sender: Condition,
        leader: Option<ValidatorId>,
        rng: &mut ChaCha8Rng,
    ) -> u64;

    /// Gives a new leader what its predecessors have not logged.
    fn begin_term(&mut self, _offers: &mut [Offer], _leader: ValidatorId, _rng: &mut ChaCha8Rng) {}

    /// The most bytes that the leader's line carries in time.
    fn room(&self, _leader: ValidatorId) -> usize {
        usize::MAX
    }

    /// Whether the batch is notarized. If not, the term has failed.
    fn propose(
        &mut self,
        now_us: u64,
        leader: ValidatorId,
        entries: &[Entry],
        all: &[Condition],
    ) -> bool;

    /// The leader is gone. Returns whether another can take its place at once.
    fn lose_leader(&mut self, now_us: u64, all: &[Condition]) -> bool;

    /// There is no quorum.
    fn stand_still(&mut self, now_us: u64, all: &[Condition]);

    /// For how long after a proposal no lane can have seen it.
    fn unseen_for_us(&self) -> u64;

    /// Until when the validator's lanes go on with the batch before, and when they see this one.
    fn sight_us(&self, validator: ValidatorId) -> (u64, u64);

    /// When a client sees that the batch is final.
    fn final_us(&self) -> u64;

    /// Whether the term has used up its time.
    fn is_spent(&self, _term: &Term) -> bool {
        false
    }

    fn opening(&self, term: &Term, all: &[Condition]) -> Opening;

    /// Fills in the traffic and the CPU time, if it knows them.
    fn enter_usage(&mut self, _measurements: &mut Measurements) {}
}
