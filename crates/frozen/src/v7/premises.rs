//! What a motion takes for granted (G3): each thing that it changes is as it was at the motion's
//! logging, and so is the operator whose thing that is. Approvals cannot be taken back, so a motion
//! that outlived its premises could undo a newer one on a single late approval.

use lattice_protocol::{Change, Motion, Release, ValidatorId};
use std::slice;

/// A thing that motions can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Subject {
    /// Who holds the seat, if anyone does.
    Tenure(ValidatorId),
    Keys(ValidatorId),
    Address(ValidatorId),
    Stake(ValidatorId),
    Shard(u16),
    Head(u16),
    Rules,
    DataRules,
    Release(Release),
}

impl Subject {
    fn altered_by(change: &Change) -> Vec<Self> {
        match *change {
            Change::Keys { validator, .. } => vec![Self::Keys(validator)],
            Change::Address { validator, .. } => vec![Self::Address(validator)],
            Change::Seat { validator, .. }
            | Change::AddSeat { validator, .. }
            | Change::VacateSeat { validator } => {
                vec![Self::Tenure(validator), Self::Keys(validator), Self::Address(validator)]
            }
            Change::Producer { shard, .. }
            | Change::AddShard { shard, .. }
            | Change::RetireShard { shard } => vec![Self::Shard(shard)],
            Change::Rules(_) => vec![Self::Rules],
            Change::Extension(_) if change.new_data_rules().is_some() => vec![Self::DataRules],
            Change::Extension(_) => {
                let release = Release::named_by(slice::from_ref(change)).map(Self::Release);
                let head = change.new_head().map(|it| Self::Head(it.shard));
                Vec::from_iter(
                    change.stake().map(|it| Self::Stake(it.validator)).or(release).or(head),
                )
            }
        }
    }

    fn presumed_by(change: &Change) -> impl Iterator<Item = Self> {
        Self::altered_by(change).into_iter().flat_map(|it| it.tenure().into_iter().chain([it]))
    }

    fn tenure(self) -> Option<Self> {
        match self {
            Self::Keys(seat) | Self::Address(seat) | Self::Stake(seat) => Some(Self::Tenure(seat)),
            _ => None,
        }
    }
}

/// What motions that have passed are about to change.
pub struct Altered(Vec<Subject>);

impl Altered {
    pub(crate) fn by<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Self {
        Self(changes.into_iter().flat_map(Subject::altered_by).collect())
    }

    /// For a motion that was logged before they passed.
    pub(crate) fn outdates(&self, motion: &Motion) -> bool {
        motion.changes.iter().any(|change| self.upsets(change))
    }

    pub(crate) fn upsets(&self, change: &Change) -> bool {
        Subject::presumed_by(change).any(|it| self.0.contains(&it))
    }

    /// A motion that comes after is made for the coming state. But it names an operator only by its
    /// seat, so for a seat that is changing hands it could mean either.
    pub(crate) fn seat_in_doubt(&self, motion: &Motion) -> Option<ValidatorId> {
        motion.changes.iter().flat_map(Subject::presumed_by).find_map(|subject| match subject {
            Subject::Tenure(seat) if self.0.contains(&subject) => Some(seat),
            _ => None,
        })
    }
}

/// Whether it takes the seat from whoever has its key now. A thief must not shake that off by
/// rotating or moving, so the seat's own motions do not outdate it.
pub(crate) fn rescues(motion: &Motion, seat: ValidatorId) -> bool {
    Altered::by(&motion.changes).0.contains(&Subject::Keys(seat))
}
