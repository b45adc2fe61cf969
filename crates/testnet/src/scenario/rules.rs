//! Says why rules do not fit together, in the terms of the files that set them.

use lattice_protocol::Rules;
use std::time::Duration;

/// The error has the value of each key that it names, since some may be defaults that the user
/// never wrote.
pub fn check_rules(rules: &Rules) -> Result<(), String> {
    let Err(cause) = rules.validate() else { return Ok(()) };
    let time = |micros| format!("{:?}", Duration::from_micros(micros));
    let values = [
        ("validators", rules.validators.to_string()),
        ("shards", rules.shards.to_string()),
        ("backers", rules.backers.to_string()),
        ("checkers", rules.checkers.to_string()),
        ("slash_factor", f64::from(rules.slash_factor).to_string()),
        ("back_limit", time(rules.back_limit_us)),
        ("check_limit", time(rules.check_limit_us)),
        ("overrun", time(rules.overrun_us)),
        ("depth", time(rules.depth_us)),
        ("floor", time(rules.floor_us)),
        ("window", time(rules.window_us)),
    ];
    let named = values.iter().filter(|(key, _)| cause.0.contains(key));
    let named: Vec<_> = named.map(|(key, value)| format!("{key} is {value}")).collect();
    Err(if named.is_empty() {
        cause.to_string()
    } else {
        format!("{cause} ({})", named.join(", "))
    })
}
