//! The ledger of protocol 4. What it left as protocol 3 had it stays in `v3`.

mod admission;
mod block;
mod blocks;
mod changing;
mod closing;
mod handover;
mod ledger;
mod length;
mod margins;
mod orders;
mod producers;
pub(crate) mod ratios;
mod roster;
mod suspicion;

/// The parts that protocol 5 reads field by field.
pub(crate) mod inheritance {
    pub use super::{
        block::{Answer, Dispute, OpenBlock, Phase},
        changing::Governance,
        roster::Validator,
    };
}

use crate::{
    SECOND_US,
    v3::{
        PATIENCE_US,
        roster::{Bench, BenchCause},
    },
};
use block::accepting_margin;
use inheritance::{Answer, Dispute, OpenBlock, Phase};
pub use ledger::Ledger;
