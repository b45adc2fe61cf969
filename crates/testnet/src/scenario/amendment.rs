//! What a `change-rules` event sets.

use super::{Kind, Scenario};
use lattice_protocol::Rules;
use std::time::Duration;

impl Scenario {
    /// The rules that have been asked for by this time. They come into force later.
    pub fn rules_at(&self, time: Duration) -> Rules {
        let due = self.events.iter().filter(|event| event.at <= time);
        let mut amendments: Vec<_> = due
            .filter_map(|event| match event.kind {
                Kind::ChangeRules(amendment) => Some((event.at, amendment)),
                _ => None,
            })
            .collect();
        amendments.sort_by_key(|(at, _)| *at);
        amendments.iter().fold(self.rules.clone(), |rules, (_, amendment)| amendment.apply(rules))
    }
}
