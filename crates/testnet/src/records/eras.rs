//! What each handover of a run changed.

use super::Records;
use lattice_protocol::{Change, Handover, Rules, ValidatorId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EraEnd {
    /// The era's last, and its log time.
    pub height: u64,
    pub time_us: u64,
    /// The seats that went to new operators, and those whose operators changed their keys.
    pub replaced: Vec<ValidatorId>,
    pub rotated: Vec<ValidatorId>,
    pub rules: Option<Rules>,
    /// The seats that it added (true) or vacated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seats: Vec<(ValidatorId, bool)>,
    /// The shards that it added (true) or retired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shards: Vec<(u16, bool)>,
    /// Each seat whose stake it changed, with the amount.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stakes: Vec<(ValidatorId, i64)>,
}

impl EraEnd {
    pub fn new(height: u64, time_us: u64, changes: &[Change]) -> Self {
        let rekeyed = |is_given| {
            let held = changes.iter().filter(|change| change.occupancy().is_none());
            let alike = held.filter(|change| change.gives_a_seat() == is_given);
            alike.filter_map(Change::new_identity).map(|(validator, _)| validator).collect()
        };
        let rules = changes.iter().filter_map(Change::new_rules).next_back().cloned();
        let seats = changes.iter().filter_map(Change::occupancy).collect();
        let shards = changes.iter().filter_map(Change::opening).collect();
        let stakes = changes.iter().filter_map(Change::stake).map(|it| (it.validator, it.amount));
        let (replaced, rotated, stakes) = (rekeyed(true), rekeyed(false), stakes.collect());
        Self { height, time_us, replaced, rotated, rules, seats, shards, stakes }
    }

    /// The seats that got new operators.
    pub fn newcomers(&self) -> impl Iterator<Item = ValidatorId> {
        let added = self.seats.iter().filter_map(|&(seat, is_added)| is_added.then_some(seat));
        added.chain(self.replaced.iter().copied())
    }

    /// Whether the seat's operator left.
    pub fn unseats(&self, seat: ValidatorId) -> bool {
        self.replaced.contains(&seat) || self.seats.contains(&(seat, false))
    }
}

impl From<&Handover> for EraEnd {
    fn from(Handover { header, changes, .. }: &Handover) -> Self {
        Self::new(header.height, header.time_us, changes)
    }
}

impl Records {
    /// Those that had ended before this log time.
    pub fn eras_before(&self, time_us: u64) -> &[EraEnd] {
        let eras = &self.measurements.eras;
        &eras[..eras.partition_point(|era| era.time_us < time_us)]
    }

    /// The rules of a block that was logged at this log time.
    pub fn rules_at(&self, logged_us: u64) -> Rules {
        let changed = self.eras_before(logged_us).iter().rev().find_map(|era| era.rules.as_ref());
        let seats = self.eras_before(logged_us).iter().flat_map(|era| &era.seats);
        let gained: i16 = seats.map(|&(_, is_added)| if is_added { 1 } else { -1 }).sum();
        let validators = self.plan.scenario.first_rules().validators.saturating_add_signed(gained);
        Rules { validators, ..*changed.unwrap_or(self.plan.rules()) }
    }

    /// Whether the shard took blocks at this log time.
    pub fn is_open_at(&self, shard: u16, time_us: u64) -> bool {
        let mut changes = self.eras_before(time_us).iter().flat_map(|era| &era.shards);
        changes.rfind(|it| it.0 == shard).map_or(shard < self.plan.rules().shards, |it| it.1)
    }

    /// How many new operators the seat had had by this log time.
    pub fn operator_at(&self, validator: ValidatorId, time_us: u64) -> usize {
        self.eras_before(time_us)
            .iter()
            .flat_map(EraEnd::newcomers)
            .filter(|&it| it == validator)
            .count()
    }
}
