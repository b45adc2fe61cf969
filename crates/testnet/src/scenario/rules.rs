//! Says why rules do not fit together, in the terms of the files that set them.

use lattice_api::wire::rule_values;
use lattice_protocol::Rules;

/// The error has the value of each key that it names, since some may be defaults that the user
/// never wrote.
pub fn check_rules(rules: &Rules) -> Result<(), String> {
    let Err(cause) = rules.validate() else { return Ok(()) };
    let values = rule_values(rules);
    let named = values.iter().filter(|(key, _)| cause.0.contains(key));
    let named: Vec<_> = named.map(|(key, value)| format!("{key} is {value}")).collect();
    Err(if named.is_empty() {
        cause.to_string()
    } else {
        format!("{cause} ({})", named.join(", "))
    })
}
