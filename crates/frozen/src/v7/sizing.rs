//! The limits on the rules that depend on the number of validators (G11).

use lattice_protocol::{Change, ChangeError, Rules, RulesError, Seats};

type Limit = (fn(&Rules) -> bool, &'static str);

/// A network may have been founded outside these. Its size must not be what takes it outside.
const LIMITS: [Limit; 2] = [
    (
        |rules| usize::from(rules.backers) <= rules.quorum(),
        "backers must not exceed two-thirds of the validators, or no block is backed while a third is down",
    ),
    (
        |rules| rules.backers <= most_backers(rules),
        "backers must not exceed 2 × quorum − validators, about a third, or the bench has no room for every liar",
    ),
];

fn most_backers(rules: &Rules) -> u16 {
    (rules.quorum() - rules.faulty()) as u16
}

fn keeps_sampling_bound(rules: &Rules) -> bool {
    rules.check_sampling_bound().is_ok()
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
    let misfit = |why| ChangeError::Size(after.validators, why);
    broken.map_or(Ok(()), |(_, why)| Err(misfit(RulesError(why))))?;
    if others().chain([rules]).any(keeps_sampling_bound) {
        after.check_sampling_bound().map_err(misfit)?;
    }
    // Commands check this too, but a motion can also come by the API.
    rules.validate().map_or(Ok(()), |()| after.validate().map_err(ChangeError::Rules))
}
