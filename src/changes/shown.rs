//! A motion as the commands print it.

use lattice_api::wire::{Stage, describe_change, rule_values};
use lattice_protocol::{Change, Digest, Motion, Rules};
use serde::Serialize;
use std::fmt;

#[derive(Serialize)]
pub struct Shown {
    id: Digest,
    motion: Motion,
    /// Unknown offline, and once it is no longer pending.
    #[serde(flatten)]
    stage: Option<Stage>,
    #[serde(skip)]
    rules: Rules,
    #[serde(skip)]
    now_us: u64,
}

impl Shown {
    /// `rules` are those in force.
    pub fn new(motion: &Motion, rules: &Rules) -> Self {
        Self {
            id: motion.id(),
            motion: motion.clone(),
            stage: None,
            rules: rules.clone(),
            now_us: 0,
        }
    }

    pub fn at(self, stage: Option<Stage>, now_us: u64) -> Self {
        Self { stage, now_us, ..self }
    }
}

impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Motion { validator, changes, .. } = &self.motion;
        if changes.is_empty() {
            return write!(f, "Validator {validator} has withdrawn its motion.");
        }
        write!(f, "motion {}\n  by       validator {validator}", self.id)?;
        for change in changes {
            write!(f, "\n  change   {}", describe_change(change, &self.rules))?;
        }
        // An offline file may hide a change of rules from before, and so make an undoing look idle.
        for rules in changes.iter().filter_map(Change::new_rules) {
            let all = rule_values(rules).map(|(name, value)| format!("{name}={value}"));
            write!(f, "\n  rules    {}", all.join(" "))?;
        }
        let stage =
            self.stage.as_ref().map(|stage| stage.describe(self.rules.quorum(), self.now_us));
        stage.map_or(Ok(()), |stage| write!(f, "\n  state    {stage}"))
    }
}
