//! A motion as the commands print it.

use crate::exit;
use lattice_api::wire::{Stage, describe_change, rule_values};
use lattice_protocol::{Change, Digest, Motion, Rules};
use serde::Serialize;
use std::{fmt, process::ExitCode};

/// What has become of a motion that was logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "stage", rename_all = "kebab-case")]
pub enum Fate {
    InForce {
        /// The last height before that.
        height: u64,
    },
    Dropped,
    #[serde(untagged)]
    Pending(Stage),
}

#[derive(Serialize)]
pub struct Shown {
    id: Digest,
    motion: Motion,
    /// Unknown offline. A withdrawal has none.
    #[serde(flatten)]
    fate: Option<Fate>,
    #[serde(skip)]
    rules: Rules,
    #[serde(skip)]
    now_us: u64,
    /// The approvals that it needs, which are those of the present set.
    #[serde(skip)]
    quorum: usize,
}

impl Shown {
    /// `rules` are those that it would change.
    pub fn new(motion: &Motion, rules: &Rules) -> Self {
        Self {
            id: motion.id(),
            motion: motion.clone(),
            fate: None,
            rules: rules.clone(),
            now_us: 0,
            quorum: rules.quorum(),
        }
    }

    pub fn at(self, fate: Fate, now_us: u64, quorum: usize) -> Self {
        Self {
            fate: Some(fate).filter(|_| !self.motion.changes.is_empty()),
            now_us,
            quorum,
            ..self
        }
    }

    pub fn is_in_force(&self) -> bool {
        matches!(self.fate, Some(Fate::InForce { .. }))
    }

    /// No command succeeds by a motion that has been dropped.
    pub fn exit_code(all: &[Self]) -> ExitCode {
        exit::answer(all.iter().all(|shown| shown.fate != Some(Fate::Dropped)))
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
        let (before, after) = (self.rules.validators, self.rules.after(changes));
        if before != after.validators {
            write!(
                f,
                "\n  size     from {before} validators to {}, with a quorum of {}",
                after.validators,
                after.quorum()
            )?;
        }
        // An offline file may hide a change of rules from before, and so make an undoing look idle.
        for rules in changes.iter().filter_map(Change::new_rules) {
            let all = rule_values(rules).map(|(name, value)| format!("{name}={value}"));
            write!(f, "\n  rules    {}", all.join(" "))?;
        }
        let state = self.fate.as_ref().map(|fate| match fate {
            Fate::Pending(stage) => stage.describe(self.quorum, self.now_us),
            Fate::InForce { height } => format!("in force after height {height}"),
            Fate::Dropped => "DROPPED, so it will not take effect: it was withdrawn or has \
                expired, its author's keys have changed, or a rival motion has passed"
                .into(),
        });
        state.map_or(Ok(()), |state| write!(f, "\n  state    {state}"))
    }
}
