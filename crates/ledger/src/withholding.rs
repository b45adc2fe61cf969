//! Objectors who add to a flood of disputes, and help with none of them (D1).
//!
//! Slashing an objector takes a quorum's runs, so beside a third that withholds its reports every
//! dispute needs the slowest honest machine. One dispute for each of that third is minutes of its work.

use crate::{Band, Ledger, OpenBlock, SECOND_US, Wait};
use lattice_protocol::ValidatorId;

/// The runs for each lane from which disputes are a flood, however young they are.
pub(crate) const FLOOD_US: u64 = 10 * SECOND_US;
/// So many for each lane are none, however long and old they are.
const FEW_DISPUTES: u64 = 2;

impl Ledger {
    /// Whether disputes about blocks that may be good flood the lanes, and the validator has had a
    /// report in no dispute that was open beside them. One report is enough, however slow its machine.
    pub(crate) fn sits_out_a_flood(&self, validator: ValidatorId) -> bool {
        let waiting = self.disputes().filter(|(_, dispute)| !dispute.is_discredited);
        let reported_us = self.validator(validator).service.reported_us;
        waiting.clone().all(|(_, dispute)| reported_us < dispute.opened_us)
            && self.disputes().all(|(open, _)| !open.has_reported(validator))
            && self.is_flood(&Vec::from_iter(waiting.map(|(open, _)| open)))
    }

    fn is_flood(&self, disputed: &[&OpenBlock]) -> bool {
        let time_left_us = |open: &&OpenBlock| self.closing(open).time_left_us(open, Wait::Turn);
        let limit_us = disputed.iter().map(time_left_us).fold(FLOOD_US, u64::min);
        let runs_us: u64 = disputed.iter().map(|open| self.longest_run_us(open)).sum();
        let fills =
            |lanes| disputed.len() as u64 > lanes * FEW_DISPUTES && runs_us > lanes * limit_us;
        // The first spares most calls a look at every validator.
        fills(1) && fills(self.lanes_of_a_quorum())
    }

    fn longest_run_us(&self, open: &OpenBlock) -> u64 {
        match open.band {
            Some(Band::Short { high_us, .. }) => high_us,
            _ => self.rules_of(open).back_limit_us,
        }
    }

    /// The most that `q` validators each claim. A third cannot move it beyond the honest claims.
    fn lanes_of_a_quorum(&self) -> u64 {
        let mut counts =
            Vec::from_iter(self.seats.ids().map(|id| self.validator(id).lanes.count.get()));
        *counts.select_nth_unstable(self.seats.faulty()).1 as u64
    }
}
