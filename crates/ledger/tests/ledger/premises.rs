//! No motion counts once a thing that it was made for has changed, or is about to (G3).

use crate::{
    changes::{approvals, arrivals, keys, moved, propose, seat},
    harness::*,
    seats::{add_as, vacate},
    stakes::stake,
};
use lattice_protocol::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Keys,
    Address,
    Seat,
    Vacate,
    Stake,
    AddSeat,
    Producer,
    Retire,
    AddShard,
    Rules,
}

const KINDS: [Kind; 10] = {
    use Kind::*;
    [Keys, Address, Seat, Vacate, Stake, AddSeat, Producer, Retire, AddShard, Rules]
};

/// Each kind has two `target`s, and each `version` of a change differs.
fn change(kind: Kind, target: u16, version: u16) -> Change {
    let (validator, key) = (5 + target, HexBytes([version as u8; 32]));
    match kind {
        Kind::Keys => keys(validator, version),
        Kind::Address => Change::Address { validator, address: format!("moved:{version}") },
        Kind::Seat => seat(validator, version),
        Kind::Vacate => vacate(validator),
        Kind::Stake => stake(validator, 0, version.into()),
        Kind::AddSeat => add_as(10 + target, version.into()),
        Kind::Producer => Change::Producer { shard: target, key },
        Kind::Retire => Change::RetireShard { shard: target },
        Kind::AddShard => Change::AddShard { shard: 2 + target, key },
        Kind::Rules => Change::Rules(rules(10, 1, 3 + version)),
    }
}

/// Written out pair by pair, which the ledger does not do.
fn outdates(passed: Kind, other: Kind) -> bool {
    use Kind::*;
    passed == other
        || matches!(
            (passed, other),
            (Seat | Vacate, Keys | Address | Seat | Vacate | Stake)
                | (Keys | Address, Seat | Vacate)
                | (Producer, Retire)
                | (Retire, Producer)
        )
}

fn network() -> Net {
    let mut net = Net::new(10, 1, 3);
    net.agree(0, &[2, 3].map(|shard| Change::RetireShard { shard }));
    net.end_era();
    net
}

/// It has then passed, and is not in force.
fn carry(net: &mut Net, change: Change) {
    net.agree(0, &[change]);
    net.call_roll(48);
    net.ledger.govern(63, &[]);
    assert_eq!(net.ledger.scheduled().len(), 1);
}

fn pairs() -> impl Iterator<Item = (Kind, Kind, u16)> {
    let pairs = KINDS.into_iter().flat_map(|passed| KINDS.map(|other| (passed, other)));
    pairs.flat_map(|(passed, other)| [0, 1].map(|target| (passed, other, target)))
}

#[test]
fn a_motion_that_passes_drops_exactly_those_that_it_outdates() {
    for case @ (passed, other, target) in pairs() {
        let mut net = network();
        let open = propose(&mut net, 1, &[change(other, target, 1)]).unwrap();
        net.ledger.govern(1, &approvals(&open, 0..5));
        carry(&mut net, change(passed, 0, 2));
        let stays = !outdates(passed, other) || (target == 1 && other != Kind::Rules);
        for height in [63, 64] {
            net.ledger.govern(height, &[]);
            assert_eq!(
                net.ledger.wants_petition(&approvals(&open, 9..10)[0]).is_ok(),
                stays,
                "{case:?}"
            );
        }
    }
}

#[test]
fn none_is_logged_for_a_state_that_is_about_to_end() {
    for case @ (passed, other, target) in pairs() {
        let mut net = network();
        carry(&mut net, change(passed, 0, 2));
        let late = match other {
            Kind::Rules => Change::Rules(Rules { checkers: 4, ..net.ledger.coming_rules() }),
            _ => change(other, target, 1),
        };
        let changes_hands = matches!(passed, Kind::Seat | Kind::Vacate | Kind::AddSeat);
        // G9 and G10 refuse these.
        let is_unfit = matches!(passed, Kind::Retire | Kind::AddShard | Kind::Stake);
        let counts = target == 1 || !outdates(passed, other) || !(changes_hands || is_unfit);
        assert_eq!(propose(&mut net, 1, &[late]).is_ok(), counts, "{case:?}");
    }
}

#[test]
fn a_thief_shakes_off_no_rescue_by_rotating_or_moving() {
    let rescues = [
        vec![keys(5, 1)],
        vec![keys(5, 1), moved(5)],
        vec![seat(5, 1)],
        vec![vacate(5)],
        vec![stake(5, 0, -1)],
    ];
    for (rescue, is_thief_first) in rescues.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut net = network();
        let mut steps = [(1, &rescue[..]), (5, &[keys(5, 2), moved(5)])];
        steps.rotate_left(is_thief_first.into());
        steps.into_iter().for_each(|(by, changes)| _ = propose(&mut net, by, changes).unwrap());
        net.end_era();
        assert_eq!(net.ledger.open_motions().count(), 1, "{rescue:?}");
        let is_rotated = net.ledger.open_motions().any(|open| open.rotated.contains(5));
        assert_eq!(is_rotated, !is_thief_first && rescue[0].stake().is_none());
    }
}

#[test]
fn a_seats_own_move_drops_a_motion_that_only_moves_it_elsewhere() {
    let mut net = network();
    propose(&mut net, 1, &[change(Kind::Address, 0, 2)]).unwrap();
    propose(&mut net, 5, &[moved(5)]).unwrap();
    assert_eq!(net.ledger.open_motions().count(), 0);
}

#[test]
fn a_successor_can_neither_withdraw_nor_replace_its_predecessors_approved_motion() {
    for changes in [vec![seat(5, 5)], vec![vacate(5)]] {
        let mut net = Net::new(10, 1, 2);
        let old = propose(&mut net, 0, &changes).unwrap();
        net.ledger.govern(1, &approvals(&old, 0..10));
        net.agree(1, &[seat(0, 0)]);
        net.ledger.govern(64, &[]);

        let replaces = old.motion().map(Motion::id);
        let withdrawal = Proposal { replaces, ..net.ledger.proposal(0, Vec::new()) };
        assert!(net.ledger.wants_petition(&signed(withdrawal).into()).is_err());
        assert!(propose(&mut net, 0, &[]).is_err());
        for (own, count) in [(vec![moved(1)], 2), (vec![], 1)] {
            propose(&mut net, 0, &own).unwrap();
            assert_eq!(net.ledger.open_motions().count(), count);
        }
        net.ledger.govern(1, &arrivals(&old));
        net.call_roll(48);
        [63, 64].into_iter().for_each(|height| _ = net.ledger.govern(height, &[]));
        assert_eq!(net.enacted(), Some(&changes[..]));
    }
}
