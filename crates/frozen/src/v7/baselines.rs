//! How far an unpinned reference may follow the validators (C5).

use crate::v4::ratios::reference_step;
use lattice_protocol::ValidatorId;
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each operator's probe over the reference, when the reference was set or the operator first heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baselines(BTreeMap<ValidatorId, Log2>);

impl Baselines {
    pub(crate) fn note(&mut self, validator: ValidatorId, probe: Log2, reference: Log2) {
        self.0.entry(validator).or_insert(probe - reference);
    }

    pub(crate) fn forget(&mut self, validator: ValidatorId) {
        self.0.remove(&validator);
    }

    /// How far the reference moves in `elapsed_us`, given the `probes` of those of all `validators` who have a say.
    pub(crate) fn step(
        &self,
        reference: Log2,
        probes: &[(ValidatorId, Log2)],
        validators: usize,
        elapsed_us: u64,
    ) -> Log2 {
        let changed = |(id, probe): &(_, Log2)| self.0.get(id).map_or(reference, |&it| *probe - it);
        let [by_speeds, by_changes] =
            [probes.iter().map(|it| it.1).collect(), probes.iter().map(changed).collect()]
                .map(|targets| reference_step(reference, targets, validators, elapsed_us));
        Log2::default().clamp(by_speeds.min(by_changes), by_speeds.max(by_changes))
    }
}
