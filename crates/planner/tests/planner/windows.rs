//! W15

use crate::{harness::*, planned::Planned};
use lattice_protocol::{Digest, Entry, ValidatorId};

/// Of 900 validators, every fourth is three times as slow. They have so many blocks to run.
fn with_slow_machines(blocks: u16) -> Planned {
    let mut net = Planned { net: Net::cold(rules(900, 3, 30)), planner: <_>::default() };
    let probe_ns = |id| if is_slow(id) { 3 * PROBE_NS } else { PROBE_NS };
    net.log(Vec::from_iter((0..900).map(|id| net.net.hello(id, probe_ns(id)))));
    net.log((0..blocks).map(|shard| Entry::Block(signed(block(shard, 0)))));
    net
}

fn is_slow(id: ValidatorId) -> bool {
    id.is_multiple_of(4)
}

#[test]
fn a_few_blocks_get_the_windows_with_the_fewest_slow_machines() {
    let Planned { net, planner, .. } = with_slow_machines(40);
    let [mut by_turns, mut by_choice] = [0; 2];
    for beacon in 0..40 {
        let chance = first(Digest::of(&[&[beacon]]));
        let windows = net.ledger.windows_after(chance);
        let slow = |window| windows.at(window).first(35).iter().filter(|&&id| is_slow(id)).count();
        let chosen = planner.choose_windows(&net.ledger, chance, 2);
        assert_ne!(chosen[0], chosen[1]);
        by_choice += chosen.iter().map(|&window| slow(window.into())).sum::<usize>();
        by_turns += slow(0) + slow(8);
    }
    assert!(3 * by_choice < 2 * by_turns, "{by_choice} against {by_turns}");
}

#[test]
fn none_are_chosen_while_most_lanes_are_idle() {
    let Planned { net, planner, .. } = with_slow_machines(3);
    assert_eq!(planner.choose_windows(&net.ledger, first(Digest::default()), 2), [0u8; 0]);
}

#[test]
fn many_blocks_are_spread_over_all_windows() {
    let Planned { net, planner, .. } = with_slow_machines(40);
    let chosen = planner.choose_windows(&net.ledger, first(Digest::default()), 160);
    for window in 0..16 {
        let blocks = chosen.iter().filter(|&&it| it == window).count();
        assert!((5..20).contains(&blocks), "{chosen:?}");
    }
}
