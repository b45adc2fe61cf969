//! The limits on the rules that depend on the number of validators (G11).

use super::accepting_margin;
use lattice_protocol::{Change, ChangeError, Rules, RulesError, Seats};

type Limit = (fn(&Rules) -> bool, &'static str);

/// A network may have been founded outside these. Its size must not be what takes it outside.
const LIMITS: [Limit; 3] = [
    (
        |rules| usize::from(rules.backers) <= rules.quorum(),
        "backers must not exceed two-thirds of the validators, or no block is backed while a third is down",
    ),
    (
        |rules| rules.backers <= most_backers(rules),
        "backers must not exceed 2 × quorum − validators, about a third, or the bench has no room for every liar",
    ),
    (
        keeps_sampling_bound,
        "backers + checkers must exceed a third of the validators or reach 33 (35 above 1,000 validators), or liars can fill a block's sample",
    ),
];

fn most_backers(rules: &Rules) -> u16 {
    (rules.quorum() - rules.faulty()) as u16
}

/// B5's margin is beyond the liars, or as wide as the bound in `docs/protocol.md` assumes.
fn keeps_sampling_bound(rules: &Rules) -> bool {
    let assumed = if rules.validators > 1000 { 37 } else { 35 };
    usize::from(accepting_margin(rules)) >= (rules.faulty() + 1).min(assumed)
}

/// Whether the changes can be made to this network, and leave rules that suit its size.
pub(crate) fn check(
    changes: &[Change],
    (rules, seats): &(Rules, Seats),
) -> Result<(), ChangeError> {
    let after = Change::follow(changes, rules, seats)?;
    // New rules may have been written for another size than they meet.
    let stated = changes.iter().filter_map(Change::new_rules).next_back();
    let others =
        || stated.into_iter().chain([rules]).filter(|it| it.validators != after.validators);
    let broken = LIMITS.iter().find(|(holds, _)| others().any(holds) && !holds(&after));
    broken.map_or(Ok(()), |(_, why)| Err(ChangeError::Size(after.validators, RulesError(why))))
}
