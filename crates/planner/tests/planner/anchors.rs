use crate::harness::*;
use lattice_planner::Anchors;
use lattice_protocol::{Reading, ValidatorId};
use std::sync::Arc;

/// What a backer of the next block is given.
fn anchors(net: &mut Net) -> Arc<Anchors> {
    let block = net.submit();
    net.agenda(net.backers(block)[0]).anchors.unwrap()
}

/// The agreed milliseconds of one accepted block, if it became an anchor.
fn agreed_ms(answer: impl Fn(ValidatorId) -> Reading) -> Option<Option<u64>> {
    let mut net = Net::new(60, 3, 30);
    net.run_block(|validator| Some(answer(validator)));
    let length = anchors(&mut net).nearest(0).next()?.length;
    Some(length.map(|length| (length.scale(PROBE_NS) + 500) / 1000))
}

#[test]
fn an_anchor_has_a_length_only_if_three_quarters_agree_and_it_can_be_timed() {
    let lying = |one_in| move |v| valid(if v % one_in == 0 { 900 } else { 400 });
    assert!(agreed_ms(lying(10)).flatten().is_some_and(|ms| (395..=405).contains(&ms)));
    assert_eq!(agreed_ms(lying(2)), Some(None));
    assert_eq!(agreed_ms(|_| valid(50)), Some(None));
}

#[test]
fn a_ratio_that_came_from_anchors_has_no_say_in_the_next() {
    assert_eq!(agreed_ms(|_| Reading { ratio_ppm: 1_500_000, ..valid(400) }), Some(Some(400)));
}

#[test]
fn blocks_on_which_liars_spoil_agreement_push_out_no_timed_anchor() {
    let mut net = Net::new(60, 3, 30);
    for index in 0..400 {
        net.run_block(|v| Some(valid(if index < 280 || v % 2 == 0 { 200 } else { 900 })));
    }
    let anchors = anchors(&mut net);
    let own = anchors.nearest(7).take_while(|anchor| anchor.block.shard == 7);
    let timed: Vec<bool> = own.map(|anchor| anchor.length.is_some()).collect();
    assert_eq!(timed, [false, false, true, true, true, true, true]);
}

#[test]
fn a_rejected_block_is_no_anchor() {
    let mut net = Net::new(60, 3, 30);
    let (block, ..) = net.disputed();
    assert_eq!(net.report_all(&net.unreported(block), block, timeout()).verdicts.len(), 1);
    assert!(anchors(&mut net).is_empty());
}
