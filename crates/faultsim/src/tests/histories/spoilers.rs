//! Exactly a quorum is honest and has a power cut. The rest aim at its drafts.

use super::Story;
use crate::{
    Outcome,
    keys::quorum_of,
    liar::{Lies, Trick},
    plan::Aftermath::PowerCut,
};

/// The liars have a notarization to show only if the power goes in a term of theirs.
fn assert_the_minute_is_kept_among(validators: u16) {
    let honest = Vec::from_iter(0..quorum_of(validators));
    let gang = Vec::from_iter(honest.len() as u16..validators);
    let is_draft_dropped = |&second: &u64| {
        let mut story = Story::among(validators).pass(second).restart(&honest, PowerCut, 1);
        for host in &mut story.plan.hosts[honest.len()..] {
            host.lies = Some(Lies { tricks: vec![Trick::Spoil], gang: gang.clone() });
        }
        let summary = story.pass(1).heal(&honest);
        assert_eq!((summary.outcome, summary.was_late), (Outcome::Recovered, false));
        summary.bases_of_drafts > 1
    };
    assert_eq!((8..60).filter(is_draft_dropped).take(3).count(), 3, "the liars never struck");
}

#[test]
fn under_a_third_that_has_the_draft_dropped_late_costs_no_block_its_minute() {
    [4, 7].into_iter().for_each(assert_the_minute_is_kept_among);
}

#[test]
fn nor_does_exactly_a_third() {
    assert_the_minute_is_kept_among(6);
}
