//! A quorum's change to one operator's stake.

use crate::{Change, Extension, Motion, ValidatorId};

/// What a new operator has, and each validator of a genesis that lists no stakes.
pub const INITIAL_STAKE: u64 = 1_000_000_000;
/// The most that a genesis gives one validator, or one change adds or takes. JSON holds it exactly.
pub const MAX_AMOUNT: u64 = 1_000_000_000_000_000;

const TAG: &[u8] = b"stake";
const PAYROLL: &[u8] = b"payroll";

/// It names an amount and no total, so it cannot undo a slash that comes while it is under way. It
/// travels as a [`Change::Extension`], which the verifiers of earlier releases hash and pass over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StakeChange {
    pub validator: ValidatorId,
    /// How many changes of stake have passed for the seat, plus how often it has been given away.
    /// So two motions cannot both pay in one deposit, and none reaches the seat's next operator.
    pub revision: u32,
    pub amount: i64,
}

impl StakeChange {
    pub fn read(extension: &Extension) -> Option<Self> {
        let (validator, rest) = extension.0.strip_prefix(TAG)?.split_first_chunk()?;
        let (revision, amount) = rest.split_first_chunk()?;
        Some(Self {
            validator: u16::from_be_bytes(*validator),
            revision: u32::from_be_bytes(*revision),
            amount: i64::from_be_bytes(amount.try_into().ok()?),
        })
    }

    /// A withdrawal takes no more than slashes have left.
    pub fn applied_to(&self, stake: u64) -> u64 {
        stake.saturating_add_signed(self.amount)
    }
}

impl From<StakeChange> for Change {
    fn from(StakeChange { validator, revision, amount }: StakeChange) -> Self {
        let fields =
            [TAG, &validator.to_be_bytes(), &revision.to_be_bytes(), &amount.to_be_bytes()];
        Self::Extension(Extension(fields.concat()))
    }
}

/// Marks a motion's changes of stake as a roster's payments, which the ledger counts. It too travels
/// as a [`Change::Extension`].
pub struct Payroll;

impl From<Payroll> for Change {
    fn from(_: Payroll) -> Self {
        Self::Extension(Extension(PAYROLL.into()))
    }
}

impl Motion {
    pub fn is_payroll(&self) -> bool {
        self.changes.contains(&Payroll.into())
    }
}
