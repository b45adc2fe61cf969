//! How far from the others a lane lets its estimate lie.

use lattice_protocol::Rules;

/// Lanes judge by a sample, so some of their reports end up beyond what they aim at. Each further
/// 5% is about eight times rarer (`journal/slack-for-the-honest.md`).
const SLACK: f64 = 1.1;
/// Within less, noisy machines would find too little company.
const NARROWEST: f64 = 2.0;

/// `slash_factor` less some slack: 2 by default. What spares others still goes by `slash_factor`.
pub(crate) fn aimed_factor(rules: &Rules) -> f64 {
    let factor = f64::from(rules.slash_factor);
    (factor / SLACK).max(NARROWEST).min(factor)
}
