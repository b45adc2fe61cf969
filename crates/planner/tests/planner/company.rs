//! What lanes are told of accepted blocks and of each other's reports.

use crate::{harness::*, planned::Planned};
use lattice_protocol::*;
use lattice_rules::Log2;

fn net() -> Planned {
    Planned::new(90, 3, 30)
}

fn is_liar(validator: ValidatorId) -> bool {
    validator.is_multiple_of(3)
}

/// Has a block of 600 ms accepted, of which the liars claim this much. Returns what it teaches.
fn accept(net: &mut Planned, claim_ms: u64) -> Option<u64> {
    let effects = net.net.run_block(|id| Some(valid(if is_liar(id) { claim_ms } else { 600 })));
    net.planner.follow(&net.net.ledger, &effects);
    let (accepted, next) = (&effects.accepted[0].open, net.act(Net::submit));
    let lengths = net.planner.agenda(&net.net.ledger, net.net.order(next)[0]).lengths.unwrap();
    let length: Option<Log2> = lengths.of(&accepted.reference).unwrap();
    net.act(|net| net.report_all(&net.order(next), next, valid(600)));
    Some(((length? + accepted.reference_probe?).scale(1) + 500) / 1000)
}

#[test]
fn an_accepted_block_teaches_its_length_and_liars_teach_no_other() {
    assert_eq!(accept(&mut net(), 600), Some(600));
    for claim_ms in [100, 420, 850] {
        let mut net = net();
        for taught_ms in (0..10).filter_map(|_| accept(&mut net, claim_ms)) {
            assert!(taught_ms.abs_diff(600) <= 30, "{taught_ms} under claims of {claim_ms}");
        }
    }
}

#[test]
fn those_who_keep_straying_from_the_median_are_no_company() {
    for (claim_ms, is_company) in [(600, true), (450, false), (100, false)] {
        let mut net = net();
        (0..20).for_each(|_| _ = accept(&mut net, claim_ms));
        let block = net.act(Net::submit);
        let asked = net.net.order(block).into_iter().filter(|&id| net.duty(id, block).is_some());
        let (liars, honest): (Vec<_>, Vec<_>) = asked.partition(|&id| is_liar(id));
        net.report(&liars, block, valid(200));
        let peers = net.duty(honest[0], block).unwrap().peers;
        assert_eq!(peers.approvals, liars.len());
        assert_eq!(peers.credible_us, is_company.then_some([200_000; 2]), "{claim_ms}");
    }
}

#[test]
fn in_a_dispute_only_the_first_positions_are_company_however_many_others_come_first() {
    let mut net = Planned::new(300, 3, 30);
    let (block, ..) = net.act(Net::disputed);
    let order = net.net.order(block);
    net.report(&order[10..20], block, valid(400));
    net.report(&order[200..290], block, valid(900));
    let peers = net.duty(order[100], block).unwrap().peers;
    assert_eq!(peers.credible_us, Some([400_000; 2]));
}
