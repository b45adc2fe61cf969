//! Says why rules do not fit together, in the terms of the files that set them.

use lattice_api::wire::rule_values;
use lattice_protocol::{Rules, RulesError};

/// For a real network.
pub fn check_rules(rules: &Rules) -> Result<(), String> {
    explained(rules, rules.validate())
}

/// A scenario may have any rules that a running network can have, to show what they do.
pub fn check_scenario_rules(rules: &Rules) -> Result<(), String> {
    explained(rules, rules.validate_v3())
}

/// The error has the value of each key that it names, since some may be defaults that the user
/// never wrote.
fn explained(rules: &Rules, outcome: Result<(), RulesError>) -> Result<(), String> {
    let Err(cause) = outcome else { return Ok(()) };
    let values = rule_values(rules);
    let named = values.iter().filter(|(key, _)| cause.0.contains(key));
    let named: Vec<_> = named.map(|(key, value)| format!("{key} is {value}")).collect();
    Err(if named.is_empty() {
        cause.to_string()
    } else {
        format!("{cause} ({})", named.join(", "))
    })
}
