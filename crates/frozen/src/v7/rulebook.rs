//! The rules in force, with those that open blocks still go by.

use lattice_protocol::Rules;

/// Each with the last log time at which it was in force, oldest first.
pub(crate) type FormerRules = Vec<(u64, Rules)>;

pub(crate) fn former_at(former: &FormerRules, logged_us: u64) -> Option<&Rules> {
    former.iter().find(|(until_us, _)| logged_us <= *until_us).map(|(_, rules)| rules)
}
