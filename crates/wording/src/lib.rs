//! Times and rules as people write them, and messages that they read. Operators' commands and the
//! test network share these.

mod data_rule;
mod misfit;
mod rules_table;
mod tell;
pub mod time;

pub use data_rule::DataRule;
pub use misfit::{check_rules, check_scenario_rules};
pub use rules_table::{Amendment, RulesTable};
pub use tell::printable;
pub use time::parse_period;
