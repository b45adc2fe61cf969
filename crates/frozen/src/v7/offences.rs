//! Signed evidence of misconduct that P1 forbids slashing for.

use crate::v7::{Admissibility, Refusal, SECOND_US};
use lattice_protocol::{Report, Signed, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So that one offender cannot fill the log.
const RENEWAL_US: u64 = 60 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OffenceKind {
    /// A second version of a counted report. An honest node that lost its disk can send one.
    DoubleReport,
    /// A report with a ratio outside 0.1 to 10.
    RefusedRatio,
}

impl OffenceKind {
    pub(crate) fn admissibility(self) -> Admissibility {
        match self {
            Self::DoubleReport => Admissibility::Conflicting,
            Self::RefusedRatio => Refusal::RatioOutOfRange.into(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offence {
    pub kind: OffenceKind,
    /// The log time at which it was logged.
    pub at_us: u64,
    /// The report that did not count.
    pub report: Signed<Report>,
    /// For a double report, the version that counted.
    pub first: Option<Signed<Report>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offences(BTreeMap<(ValidatorId, OffenceKind), Offence>);

impl Offences {
    pub(crate) fn has_room(&self, validator: ValidatorId, kind: OffenceKind, now_us: u64) -> bool {
        self.0.get(&(validator, kind)).is_none_or(|kept| now_us >= kept.at_us + RENEWAL_US)
    }

    pub(crate) fn keep(&mut self, offence: Offence) {
        self.0.insert((offence.report.message.validator, offence.kind), offence);
    }

    pub(crate) fn forget(&mut self, validator: ValidatorId) {
        self.0.retain(|&(offender, _), _| offender != validator);
    }
}
