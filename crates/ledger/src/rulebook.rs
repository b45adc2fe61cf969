//! The rules in force, with those that open blocks still go by.

use lattice_protocol::Rules;

/// Each with the last log time at which it was in force, oldest first.
pub(crate) type FormerRules = Vec<(u64, Rules)>;

pub(crate) fn former_at(former: &FormerRules, logged_us: u64) -> Option<&Rules> {
    former.iter().find(|(until_us, _)| logged_us <= *until_us).map(|(_, rules)| rules)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rulebook {
    pub(crate) former: FormerRules,
    pub(crate) present: Rules,
}

impl Rulebook {
    /// Those of an open block that was logged at this log time.
    pub fn at(&self, logged_us: u64) -> &Rules {
        former_at(&self.former, logged_us).unwrap_or(&self.present)
    }
}

impl From<Rules> for Rulebook {
    fn from(present: Rules) -> Self {
        Self { former: Vec::new(), present }
    }
}
