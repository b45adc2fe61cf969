//! How often each validator's votes went against their blocks' classes (N7). A reading stakes nothing,
//! since an honest machine can be wrong in any way. So a lie told in one must at least show.

use crate::{Class, OpenBlock, SECOND_US, Vote, margins::is_borne_out, near_limit_us};
use lattice_protocol::{Rules, ValidatorId};
use lattice_rules::Span;
use serde::{Deserialize, Serialize};

/// A refuted vote adds this much doubt, and one that agrees takes off 1. So doubt grows only while
/// over a fifth of the votes are refuted.
const REFUTED_DOUBT: u8 = 4;
const FLAGGING_DOUBT: u8 = 8 * REFUTED_DOUBT;
const MOST_DOUBT: u8 = 2 * FLAGGING_DOUBT;
/// Bad blocks may be too rare for a mended machine to clear its name by voting on them.
const FLAG_US: u64 = 3600 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mark {
    Agreed,
    /// It did not help the class that won.
    Outvoted,
    /// It was also further from the winning votes than the slashing factor.
    Refuted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conduct {
    /// Its votes on blocks that got a class.
    pub votes: u64,
    /// Those that did not help the class that won.
    pub outvoted: u64,
    /// Those of the outvoted that were further from the winners than the slashing factor. A block that
    /// is merely near a limit causes none.
    pub refuted: u64,
    /// By class, so that true votes on the many short blocks do not hide lies on the few bad ones.
    doubts: [u8; 2],
    refuted_us: u64,
    /// Votes on blocks logged before this may be those of the seat's last operator.
    since_us: u64,
}

impl Conduct {
    pub(crate) fn since(seated_us: u64) -> Self {
        Self { since_us: seated_us + 1, ..Self::default() }
    }

    /// Whether it keeps casting votes that are refuted: it lies, or its machine is badly off.
    pub fn is_flagged(&self, now_us: u64) -> bool {
        self.doubts.iter().any(|&doubt| doubt >= FLAGGING_DOUBT)
            && now_us < self.refuted_us + FLAG_US
    }

    pub(crate) fn note(&mut self, mark: Mark, on: &OpenBlock, now_us: u64) {
        let Some(class) = on.class.filter(|_| on.logged_us >= self.since_us) else { return };
        if now_us >= self.refuted_us + FLAG_US {
            self.doubts = [0; 2];
        }
        let doubt = &mut self.doubts[class as usize];
        self.votes += 1;
        self.outvoted += u64::from(mark != Mark::Agreed);
        match mark {
            Mark::Agreed => *doubt = doubt.saturating_sub(1),
            Mark::Outvoted => {}
            Mark::Refuted => {
                *doubt = (*doubt + REFUTED_DOUBT).min(MOST_DOUBT);
                (self.refuted, self.refuted_us) = (self.refuted + 1, now_us);
            }
        }
    }
}

/// One for each vote on a block that has closed with a class. A split block outvotes no one.
pub(crate) fn marks(rules: &Rules, open: &OpenBlock) -> Vec<(ValidatorId, Mark)> {
    let Some(class) = open.class else { return Vec::new() };
    let helps = |id| match (class, open.vote(id)) {
        (Class::Short, vote) => vote.is_for(),
        // A producer can give its data to only a few, who are then right to vote for the block.
        (Class::Bad, vote) => vote.is_against(),
    };
    let is_clear = is_borne_out(rules, open, |id| helps(id) && open.vote(id) != Vote::Unable);
    let span = |id| match open.vote(id) {
        Vote::Refuses => Some(Span { lower_us: near_limit_us(rules), upper_us: None }),
        _ => open.readings.get(&id).map(|&reading| Span::of(rules, reading)),
    };
    let is_refuted = |own: Span| {
        let refutes = |id| helps(id) && span(id).is_some_and(|it| it.is_apart_from(own, rules));
        is_borne_out(rules, open, refutes)
    };
    let mark = |id| match span(id) {
        _ if helps(id) || !is_clear => Mark::Agreed,
        Some(own) if is_refuted(own) => Mark::Refuted,
        _ => Mark::Outvoted,
    };
    (0..rules.validators).filter(|&id| open.vote(id).is_cast()).map(|id| (id, mark(id))).collect()
}
