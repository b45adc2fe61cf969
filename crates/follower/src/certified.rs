//! A final header, whether a proof or a handover certifies it.

use lattice_node::Rival;
use lattice_protocol::{Change, Committee, Finality, Handover, Header, ProofError, era_of};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Certified {
    Final(Finality),
    Ending(Handover),
}

impl Certified {
    pub fn header(&self) -> &Header {
        match self {
            Self::Final(finality) => &finality.header,
            Self::Ending(handover) => &handover.header,
        }
    }

    pub fn era(&self) -> u64 {
        era_of(self.header().view)
    }

    /// `committee` is that of [`Self::era`].
    pub fn verify(&self, committee: &Committee) -> Result<(), ProofError> {
        match self {
            Self::Final(finality) => finality.verify(committee),
            Self::Ending(it) => it.verify_head(committee, Change::digest_of(&it.changes)),
        }
    }

    /// Whether their headers alone show that no one history has both.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let is_first = self.header().height <= other.header().height;
        let (first, second) = if is_first { (self, other) } else { (other, self) };
        let (early, late) = (first.header(), second.header());
        match late.height - early.height {
            0 => early != late,
            1 if late.parent != early.digest() => true,
            _ => {
                late.view <= early.view
                    || late.verdict_count < early.verdict_count
                    || (matches!(first, Self::Ending(_)) && first.era() == second.era())
            }
        }
    }
}

impl From<Certified> for Rival {
    fn from(certified: Certified) -> Self {
        let header = *certified.header();
        let (view, parent_view, certificate) = match certified {
            Certified::Final(it) => (header.view, it.parent_view, it.certificate),
            Certified::Ending(it) => (it.view, it.parent_view, it.certificate),
        };
        let headers = vec![header];
        Self { is_final: true, view, parent_view, header: header.digest(), certificate, headers }
    }
}
