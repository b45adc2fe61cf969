use crate::{harness::*, planned::Planned};
use lattice_planner::{Agenda, Priority::*};
use lattice_protocol::*;

fn add(validator: ValidatorId) -> Change {
    let identity = Secret::test_newcomer(0, validator).identity();
    Change::AddSeat { validator, identity, address: "new:1".into() }
}

/// Passes the changes, and follows the heights from `height` on until they are in force.
fn hand_over(net: &mut Planned, height: u64, changes: Vec<Change>) {
    let ledger = &mut net.net.ledger;
    let proposal: Petition = signed(ledger.proposal(ledger.seats().at_rank(0), changes)).into();
    let motion = proposal.motion().unwrap().clone();
    let approve = |validator| Approval { validator, motion: motion.id() };
    let approvals = ledger.seats().ids().map(|id| Petition::Approval(signed(approve(id))));
    let arrivals = motion.arrivals().map(|(arrival, _)| Petition::Arrival(signed(arrival)));
    ledger.govern(height, &Vec::from_iter([proposal].into_iter().chain(approvals).chain(arrivals)));
    let is_handed_over = (height + 1..height + 200).any(|height| {
        net.act(|net| {
            let called = net.ledger.seats().ids().filter(|&id| net.ledger.is_called(id));
            net.after(1, &Vec::from_iter(called.map(|id| net.hello(id, 1_000_000))));
            net.ledger.govern(height, &[]);
            net.ledger.handover().is_some()
        })
    });
    assert!(is_handed_over);
}

#[test]
fn others_stand_in_at_once_for_a_seat_that_is_vacated_under_an_open_block() {
    let mut net = Planned::new(90, 3, 30);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    let leavers = [order[1], order[9]];
    hand_over(&mut net, 1, leavers.map(|validator| Change::VacateSeat { validator }).into());
    assert_eq!(net.planner.agenda(&net.net.ledger, leavers[0]), Agenda::default());

    let seated = net.called(block, Seated);
    assert_eq!(seated, net.net.order(block)[..35]);
    net.read(&seated, block, valid(400));
    assert_eq!(net.net.ledger.verdict_count(), 1);
}

#[test]
fn an_added_seat_also_runs_the_blocks_that_are_open_at_its_handover() {
    let (mut net, newcomer) = (Planned::new(4, 1, 2), 9);
    let older = net.act(Net::submit);
    assert_eq!(net.planner.agenda(&net.net.ledger, newcomer), Agenda::default());
    hand_over(&mut net, 1, vec![add(newcomer)]);
    assert!(net.planner.agenda(&net.net.ledger, newcomer).hello_due);
    net.act(|net| net.greet([newcomer]));
    let newer = net.act(Net::submit);
    let mut is_asked = [false; 2];
    for _ in 0..80 {
        net.wait(1);
        is_asked[0] |= net.duty(newcomer, older).is_some();
        is_asked[1] |= net.duty(newcomer, newer).is_some();
    }
    assert_eq!(is_asked, [true; 2]);
}

#[test]
fn a_new_operator_is_not_skipped_for_the_silence_of_the_last() {
    let mut net = Planned::new(90, 3, 30);
    let block = net.act(Net::submit);
    let mut order = net.net.order(block);
    let silent = order.remove(5);
    net.read(&order[..34], block, valid(400));
    net.wait(6);
    net.read(&order[34..36], block, valid(400));
    assert!(net.planner.skipped().contains(&silent));
    for (height, change) in [(1, Change::VacateSeat { validator: silent }), (300, add(silent))] {
        hand_over(&mut net, height, vec![change]);
        assert!(!net.planner.skipped().contains(&silent) && !net.planner.is_written_off(silent));
    }
}
