use super::{
    clerk::{Clerk, contrary_motion, hindrance},
    file::{Elected, Payment, Roster},
    gap::{Gap, Holding},
};
use lattice_ledger::{Chance, Ledger};
use lattice_protocol::{
    Approval, Change, Committee, Custody, Digest, Election, Entry, Expiry, Genesis, Hello,
    HexBytes, INITIAL_STAKE, Identity, Petition, Rules, Secret, Signed, StakeChange, ValidatorId,
};
use std::collections::{BTreeMap, BTreeSet};

fn elected(operator: u16) -> Elected {
    let identity = Secret::test_validator(1, operator).identity();
    Elected {
        version: None,
        address: format!("host{operator}:7600"),
        identity,
        stake_changes: vec![],
        flaw: None,
    }
}

fn roster(operators: impl IntoIterator<Item = u16>) -> Roster {
    let validators = operators.into_iter().map(elected).collect();
    Roster { network: Digest::default(), history: None, validators, producers: None }
}

fn keys(roster: &Roster) -> BTreeSet<[u8; 32]> {
    roster.validators.iter().map(|it| it.identity.signing_key.0).collect()
}

fn producer(number: u16) -> HexBytes<32> {
    Secret::test_producer(1, number).signing_key()
}

fn signed<T>(message: T) -> Signed<T> {
    Signed { message, signature: <_>::default() }
}

/// A real ledger, and a clerk for each seat.
struct Network {
    ledger: Ledger,
    history: Digest,
    height: u64,
    clerks: BTreeMap<ValidatorId, Clerk>,
    holdings: BTreeMap<[u8; 32], Holding>,
    producers: Vec<HexBytes<32>>,
    /// They neither sign nor arrive.
    absent: BTreeSet<[u8; 32]>,
    petitions: usize,
}

impl Network {
    fn new(validators: u16) -> Self {
        let small = Rules { backers: 1, checkers: 3, ..Rules::default() };
        let rules = if validators < 40 { small } else { Rules::default() };
        let holding = |seat| (elected(seat).identity.signing_key.0, Holding::Seat(seat));
        Self {
            ledger: Ledger::new(&Rules { validators, shards: 2, ..rules }),
            history: Digest::default(),
            height: 0,
            clerks: BTreeMap::new(),
            holdings: (0..validators).map(holding).collect(),
            producers: vec![producer(0), producer(1)],
            absent: BTreeSet::new(),
            petitions: 0,
        }
    }

    fn gap(&self, roster: &Roster) -> anyhow::Result<Gap> {
        let holding =
            |key: &HexBytes<32>| Ok(*self.holdings.get(&key.0).unwrap_or(&Holding::Never));
        Gap::between((&self.ledger, &self.producers, &self.history), roster, holding, |_| Ok(true))
    }

    fn seated(&self) -> impl Iterator<Item = ([u8; 32], ValidatorId)> {
        self.holdings.iter().filter_map(|(&key, holding)| match *holding {
            Holding::Seat(seat) => Some((key, seat)),
            _ => None,
        })
    }

    fn up(&self) -> Vec<ValidatorId> {
        self.seated().filter(|it| !self.absent.contains(&it.0)).map(|it| it.1).collect()
    }

    fn keys(&self) -> BTreeSet<[u8; 32]> {
        self.seated().map(|it| it.0).collect()
    }

    fn log(&mut self, petitions: &[Petition]) {
        self.height += 1;
        let seen_us = self.ledger.now_us();
        let hello = |validator| Entry::Hello(signed(Hello { validator, seen_us, probe_ns: 1000 }));
        let hellos = self.up().into_iter().filter(|&it| self.ledger.owes_hello(it)).map(hello);
        let chance = Chance { beacon: Digest::default(), term: self.height, starts_term: true };
        self.ledger.apply(self.height * 500_000, chance, &Vec::from_iter(hellos), &[]);
        self.petitions += self.ledger.govern(self.height, petitions).len();
        for change in self.ledger.handover().unwrap_or_default() {
            let is_out = |it: &&mut Holding| change.unseats().map(Holding::Seat) == Some(**it);
            self.holdings.values_mut().filter(is_out).for_each(|it| *it = Holding::Ended);
            let new = change.new_identity();
            self.holdings.extend(new.map(|(seat, it)| (it.signing_key.0, Holding::Seat(seat))));
            if let Some((shard, key)) = change.new_producer() {
                self.producers.resize(self.producers.len().max(usize::from(shard) + 1), key);
                self.producers[usize::from(shard)] = key;
            }
        }
    }

    /// A height has room for one motion and 128 petitions, and takes each node's first before any second.
    fn follow(&mut self, roster: &Roster, heights: u64) {
        let mut proposals = Vec::new();
        for _ in 0..heights {
            let (gap, mut others) = (self.gap(roster).unwrap(), Vec::new());
            for validator in self.up() {
                let clerk = self.clerks.entry(validator).or_insert(Clerk::new(validator));
                proposals.extend(clerk.proposal(&gap, &self.ledger, self.height));
                let approve = |motion| Petition::Approval(signed(Approval { validator, motion }));
                others.extend(
                    clerk.approvals(&gap, &self.ledger).into_iter().map(approve).enumerate(),
                );
                let part = clerk.slate_part(&gap, &self.ledger, self.height);
                others.extend(part.map(|part| (0, Petition::Slate(signed(part)))));
                let custody = (0, Petition::Custody(signed(Custody { validator })));
                others.extend(self.ledger.is_novice(validator).then_some(custody));
            }
            let arrivals =
                self.ledger.candidates().filter_map(|it| self.ledger.call_to(&it.0.signing_key));
            let arrivals = arrivals.filter(|it| !self.absent.contains(&it.signing_key.0));
            others.extend(arrivals.map(|it| (0, Petition::Arrival(signed(it)))));
            others.sort_by_key(|it| it.0);
            let motion = proposals.pop().map(|it| signed(it).into());
            self.log(&Vec::from_iter(
                motion.into_iter().chain(others.into_iter().map(|it| it.1)).take(128),
            ));
        }
    }

    fn propose(&mut self, author: ValidatorId, changes: Vec<Change>) {
        let petition = signed(self.ledger.proposal(author, changes)).into();
        assert_eq!(self.ledger.wants_petition(&petition), Ok(true));
        self.log(&[petition]);
    }
}

#[test]
fn a_network_grows_shrinks_and_turns_over_by_its_roster() {
    let mut network = Network::new(4);
    for roster in [roster(0..10), roster(3..8), roster(10..16), roster(14..18)] {
        assert_eq!(network.sets_towards(&roster, 400), [keys(&roster)]);
        assert_eq!(network.ledger.open_motions().count(), 0);
    }
}

/// Key 9 may be that of operator 1, by a rotation that was given up.
#[test]
fn after_a_continuation_no_seat_changes_hands_until_the_roster_names_the_history() {
    let (mut network, mut wanted) = (Network::new(4), roster([0, 9, 2, 3]));
    network.history = Digest::of(&[b"continued"]);
    wanted.validators[0].stake_changes = vec![Payment { number: 0, amount: 5 }];
    for history in [None, Some(Digest::of(&[b"an earlier one"]))] {
        wanted.history = history;
        network.follow(&wanted, 256);
        assert_eq!(network.keys(), keys(&roster(0..4)));
        assert!(network.gap(&wanted).unwrap().unfit[0].contains(&network.history.to_string()));
    }
    assert_eq!(network.ledger.stake_changes(0), 1);

    wanted.history = Some(network.history);
    assert_eq!(network.sets_towards(&wanted, 256), [keys(&wanted)]);
}

#[test]
fn an_election_that_was_approved_before_a_continuation_goes_on() {
    let (mut network, wanted) = (Network::new(4), roster([0, 9, 2, 3]));
    while network.ledger.election().is_none() {
        network.follow(&wanted, 1);
    }
    network.history = Digest::of(&[b"continued"]);
    assert_eq!(network.sets_towards(&wanted, 256), [keys(&wanted)]);
}

#[test]
fn a_large_election_takes_few_more_petitions_than_it_needs() {
    let (mut network, roster) = (Network::new(120), roster(20..180));
    assert_eq!(network.sets_towards(&roster, 192), [keys(&roster)]);
    let fewest = 80 + 60_usize.div_ceil(16) + 2 * 60;
    assert!(network.petitions < 2 * fewest, "{} against {fewest}", network.petitions);
}

#[test]
fn absent_authors_and_newcomers_hold_up_no_other_and_cause_no_endless_motions() {
    let (mut network, wanted) = (Network::new(60), roster(0..76));
    network.absent = keys(&roster((0..19).chain([70])));
    assert_eq!(network.sets_towards(&wanted, 400), [keys(&wanted)]);
    let petitions = network.petitions;
    network.follow(&wanted, 300);
    assert_eq!((network.petitions, network.ledger.open_motions().count()), (petitions, 0));
}

#[test]
fn shards_follow_and_each_payment_is_made_once() {
    let (mut network, mut roster) = (Network::new(4), roster(0..5));
    let pay = |number, amount| Payment { number, amount };
    roster.validators[1].stake_changes = vec![pay(0, 500), pay(1, -200)];
    roster.validators[4].stake_changes = vec![pay(0, 9)];
    roster.producers =
        Some([None].into_iter().chain((5..30).map(|it| Some(producer(it)))).collect());
    network.follow(&roster, 600);
    let stakes = [0, 1, 4].map(|seat| network.ledger.validator(seat).stake - INITIAL_STAKE);
    assert_eq!(stakes, [0, 300, 9]);
    assert_eq!(network.producers[1..], Vec::from_iter((5..30).map(producer)));
    assert!(network.ledger.retired_shards().iter().eq(&[0]));
}

#[test]
fn no_roster_is_matched_while_a_newcomers_payment_is_to_come() {
    let (mut network, mut roster) = (Network::new(4), roster(0..5));
    roster.validators[4].stake_changes = vec![Payment { number: 0, amount: 9 }];
    network.follow(&roster, 63);
    assert_eq!((network.ledger.seats().count(), network.ledger.coming_seats().count()), (4, 5));
    assert_eq!(network.gap(&roster).unwrap().changes_to_come(), 1);
    network.follow(&roster, 200);
    assert_eq!(network.gap(&roster).unwrap().changes_to_come(), 0);
}

#[test]
fn only_a_motion_that_matches_in_every_part_is_approved() {
    let wanted = roster((0..9).chain([20]));
    let Elected { identity, address, .. } = elected(20);
    let seat = |validator, identity: &Identity, address: &str| Change::Seat {
        validator,
        identity: identity.clone(),
        address: address.into(),
    };
    let (right, rules) = (seat(9, &identity, &address), Network::new(10).ledger.coming_rules());
    let election = |slate: &[Change]| Change::from(Election::of(slate));
    let payment = Change::from(StakeChange { validator: 1, revision: 0, amount: 5 });
    for (change, approvals) in [
        (election(std::slice::from_ref(&right)), 1),
        (election(&[seat(8, &identity, &address)]), 0),
        (election(&[seat(9, &identity, "elsewhere:1")]), 0),
        (election(&[seat(9, &elected(21).identity, &address)]), 0),
        (election(&[Change::VacateSeat { validator: 9 }]), 0),
        (election(&[right.clone(), Change::Rules(Rules { floor_us: 10_000, ..rules })]), 0),
        (election(&[]), 0),
        (right, 0),
        (payment, 0),
    ] {
        for (minutes, approvals) in [(10, approvals), (11, 0)] {
            let mut network = Network::new(10);
            network
                .propose(1, vec![change.clone(), Expiry { time_us: minutes * 60_000_000 }.into()]);
            let gap = network.gap(&wanted).unwrap();
            assert_eq!(
                Clerk::new(0).approvals(&gap, &network.ledger).len(),
                approvals,
                "{change:?}"
            );
        }
    }
}

#[test]
fn an_earlier_election_is_named_and_called_off_without_its_author() {
    let (mut network, later) = (Network::new(7), roster(0..7));
    network.follow(&roster((0..6).chain([7])), 10);
    let stale = network.ledger.election().unwrap().0.clone();
    network.absent = keys(&roster([stale.motion.validator]));
    assert_eq!(contrary_motion(&network.gap(&later).unwrap(), &network.ledger), Some(stale.id));
    assert!(network.sets_towards(&later, 400).is_empty());
    assert_eq!(network.ledger.open_motions().count(), 0);
}

#[test]
fn motions_by_hand_hold_up_no_roster_and_stay_open() {
    let (mut network, mut wanted) = (Network::new(4), roster([0, 1, 2, 4]));
    for seat in 0..3 {
        let rules = Rules { floor_us: 20_000 + u64::from(seat), ..network.ledger.coming_rules() };
        network.propose(seat, vec![Change::Rules(rules)]);
    }
    network.absent = keys(&roster([3]));
    let open = |network: &Network| Vec::from_iter(network.ledger.open_motions().map(|it| it.id));
    let by_hand = open(&network);
    wanted.validators[1].stake_changes = vec![Payment { number: 0, amount: 500 }];
    network.follow(&wanted, 400);
    assert_eq!(network.keys(), keys(&wanted));
    assert_eq!(network.ledger.validator(1).stake, INITIAL_STAKE + 500);
    assert_eq!(open(&network), by_hand);

    // A roster's withdrawal drops its own motion, and not the operator's.
    network.absent = keys(&roster([2, 4]));
    network.follow(&roster([0, 1, 2, 4, 5]), 400);
    assert!(open(&network).len() > by_hand.len());
    network.follow(&wanted, 20);
    assert_eq!(open(&network), by_hand);
}

#[test]
fn an_elected_set_without_a_quorum_is_not_seated_holds_up_nothing_else_and_is_named() {
    let (mut network, mut wanted) = (Network::new(4), roster(0..12));
    network.absent = keys(&roster(7..12));
    network.follow(&wanted, 20);
    wanted.validators[1].stake_changes = vec![Payment { number: 0, amount: 500 }];
    assert!(network.sets_towards(&wanted, 1600).is_empty());
    assert_eq!(network.ledger.validator(1).stake, INITIAL_STAKE + 500);
    let named = hindrance(&network.gap(&wanted).unwrap(), &network.ledger).unwrap();
    assert!((4..12).all(|it| named.contains(&format!("host{it}:")) == (it >= 7)), "{named}");
    network.absent = keys(&roster(8..12));
    assert_eq!(network.sets_towards(&wanted, 128), [keys(&wanted)]);
}

#[test]
fn an_operator_with_bad_keys_is_named_and_keeps_only_one_leaver_in() {
    let spoilers: [(_, fn(&mut Elected)); 6] = [
        ("its proof", |it| it.identity.signing_key = producer(0)),
        ("its proof", |it| it.identity.signing_key = elected(3).identity.signing_key),
        ("have lost their seat", |it| *it = elected(0)),
        ("validators[0]", |it| it.address = "no port".into()),
        ("one key twice", |it| it.identity.link_key = it.identity.draw_key),
        ("the same key", |it| it.identity = elected(3).identity),
    ];
    for (cause, spoil) in spoilers {
        let (mut network, mut wanted) = (Network::new(4), roster([9, 3, 4, 5]));
        network.follow(&roster(1..5), 200);
        spoil(&mut wanted.validators[0]);
        let is_seated = |it: &Identity| (1..5).any(|operator| elected(operator).identity == *it);
        wanted.check(&Digest::default(), is_seated).unwrap();
        network.follow(&wanted, 400);
        assert_eq!(network.keys(), keys(&roster(2..6)));
        let unfit = network.gap(&wanted).unwrap().unfit;
        assert!(matches!(&unfit[..], [named] if named.contains(cause)), "{unfit:?}");
    }
}

#[test]
fn only_over_a_third_of_the_logs_addresses_rule_a_newcomers_ip_version_out() {
    for (on_ipv6, is_refused) in [(0, false), (1, false), (2, true)] {
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let address = |seat| match seat < on_ipv6 {
            true => format!("[::1]:{}", 7600 + seat),
            false => elected(seat).address,
        };
        let committee = Committee::new(Genesis::for_test(1, rules, address)).unwrap();
        let entry = |operator| {
            let address = if operator < 4 { "[::1]:7600" } else { "127.0.0.1:7600" };
            serde_json::json!({ "address": address, "identity": elected(operator).identity })
        };
        let file = serde_json::json!({ "network": committee.id(), "validators": ([0, 1, 2, 9].map(entry)) });
        let flaw = super::parse(&file.to_string(), &committee).unwrap().validators[3].flaw.take();
        assert_eq!(flaw.is_some_and(|it| it.contains("IPv4 and IPv6")), is_refused, "{on_ipv6}");
    }
}

#[test]
fn a_garbled_signing_key_costs_a_sitting_operator_no_seat() {
    let (network, mut wanted) = (Network::new(6), roster([0, 2, 3, 4, 5]));
    wanted.validators[4].identity.signing_key.0[0] ^= 1;
    wanted.check(&Digest::default(), |_| false).unwrap();
    let holding = |key: &HexBytes<32>| {
        let has_it = |&seat: &u16| elected(seat).identity.each_key().contains(&&key.0[..]);
        Ok((0..6).find(has_it).map_or(Holding::Never, Holding::Seat))
    };
    let gap = Gap::between(
        (&network.ledger, &network.producers, &network.history),
        &wanted,
        holding,
        |_| Ok(true),
    )
    .unwrap();
    assert_eq!(gap.slate, [Change::VacateSeat { validator: 1 }]);
}

#[test]
fn a_newcomer_with_a_used_key_stays_out_of_the_slate() {
    let (network, wanted) = (Network::new(4), roster(2..6));
    let holding = |key: &HexBytes<32>| Ok(*network.holdings.get(&key.0).unwrap_or(&Holding::Never));
    let is_unused = |it: &Identity| Ok(*it != elected(4).identity);
    let gap = Gap::between(
        (&network.ledger, &network.producers, &network.history),
        &wanted,
        holding,
        is_unused,
    )
    .unwrap();
    let Elected { identity, address, .. } = elected(5);
    assert_eq!(gap.slate, [Change::Seat { validator: 0, identity, address }]);
    assert!(
        matches!(&gap.unfit[..], [named] if named.contains("validators[2]")),
        "{:?}",
        gap.unfit
    );
}

#[test]
fn a_wrong_roster_is_refused_with_its_cause() {
    let mut network = Network::new(4);
    network.follow(&roster(1..5), 200);
    let refusal = |edit: &dyn Fn(&mut Roster)| {
        let mut roster = roster(1..6);
        edit(&mut roster);
        let gap = roster.check(&Digest::default(), |_| false).and_then(|()| network.gap(&roster));
        format!("{:#}", gap.unwrap_err())
    };
    let says = |cause: &str, edit| assert!(refusal(edit).contains(cause), "{}", refusal(edit));
    says("is for the network", &|it| it.network.0[0] = 1);
    says("lists 0 validators", &|it| it.validators.clear());
    says("lacks stake change number 0", &|it| {
        it.validators[0].stake_changes.push(Payment { number: 1, amount: 5 });
    });
    says("1 producers for 2 shards", &|it| it.producers = Some(vec![None]));
    says("shard 2 is new", &|it| it.producers = Some(vec![None; 3]));
    says("producers[0] is not a valid", &|it| {
        it.producers = Some(vec![Some(HexBytes([0; 32])); 2])
    });
}

impl Network {
    /// The sets that it has on its way, after the present one.
    fn sets_towards(&mut self, roster: &Roster, heights: u64) -> Vec<BTreeSet<[u8; 32]>> {
        let mut sets = vec![self.keys()];
        for _ in 0..heights / 16 {
            self.follow(roster, 16);
            sets.push(self.keys());
        }
        sets.dedup();
        sets.split_off(1)
    }
}

/// With a part of an election, liars could seat their newcomers and keep their leavers.
#[test]
fn liars_cannot_split_an_election() {
    for wanted in [roster(3..13), roster(0..13), roster(3..10), roster(8..28)] {
        let mut network = Network::new(10);
        let first = network.gap(&wanted).unwrap().slate.remove(0);
        let expiry = Change::from(Expiry { time_us: 600_000_000 });
        network.propose(9, vec![Election::of(std::slice::from_ref(&first)).into(), expiry.clone()]);
        network.propose(8, vec![first, expiry]);
        network.absent = keys(&roster([8, 9]));
        assert_eq!(network.sets_towards(&wanted, 400), [keys(&wanted)]);
    }
}

/// Two of six may lie before, and two after. No set between has under a third of liars whoever they are.
#[test]
fn half_of_the_operators_are_replaced_with_no_set_between() {
    assert_eq!(Network::new(6).sets_towards(&roster(3..9), 600), [keys(&roster(3..9))]);
}

/// The second roster comes at every moment of the first election, whose newcomer is late or not.
#[test]
fn two_elections_in_a_row_never_add_up() {
    let (first, second) = (roster((0..9).chain([10])), roster((1..9).chain([11, 12])));
    for (heights, is_late) in (0..70).flat_map(|it| [(it, false), (it, true)]) {
        let mut network = Network::new(10);
        network.absent = keys(&roster(is_late.then_some(10)));
        network.follow(&first, heights);
        network.absent.clear();
        let sets = network.sets_towards(&second, 256);
        assert!(sets == [keys(&second)] || sets == [keys(&first), keys(&second)], "{heights}");
    }
}

#[test]
fn the_payments_of_a_seat_that_is_listed_twice_are_refused_and_hold_up_no_other() {
    let pay = |amount| vec![Payment { number: 0, amount }];
    // Operator 9's keys stand for those that seat 3 has retired.
    for (copied, address) in [(3, "a:7600"), (3, "z:7600"), (3, "host3:7600"), (9, "a:7600")] {
        let (mut network, mut wanted) = (Network::new(4), roster(0..4));
        wanted.validators[1].stake_changes = pay(7);
        wanted.validators[3].stake_changes = pay(500);
        let copy = Elected { address: address.into(), stake_changes: pay(-900), ..elected(copied) };
        network.holdings.insert(copy.identity.signing_key.0, Holding::Seat(3));
        for at in [0, 4] {
            let mut wanted = wanted.clone();
            wanted.validators.insert(at, copy.clone());
            wanted.check(&Digest::default(), |it| *it != elected(9).identity).unwrap();
            let Gap { stakes, unfit, .. } = network.gap(&wanted).unwrap();
            assert_eq!(stakes, [StakeChange { validator: 1, revision: 0, amount: 7 }.into()]);
            let both = format!("validators[{}] and validators[4]", at.min(3));
            let says = [&both, "of seat 3", "the stake_changes of both are refused", "delete"];
            assert!(
                matches!(&unfit[..], [it] if says.iter().all(|part| it.contains(part))),
                "{unfit:?}"
            );
        }
    }
}

#[test]
fn a_copied_address_keeps_no_running_newcomer_out() {
    for (running, copier) in [(4, 5), (5, 4), (4, 0), (4, 1), (4, 2), (4, 3)] {
        // A copier needs no node to sign its arrival.
        for is_absent in [true, false] {
            let (mut network, mut wanted) = (Network::new(4), roster(0..6));
            wanted.validators[usize::from(copier)].address = elected(running).address;
            wanted.check(&Digest::default(), is_a_founder).unwrap();
            network.absent = keys(&roster(is_absent.then_some(copier)));
            network.follow(&wanted, 600);
            assert!(network.keys().is_superset(&keys(&roster([running]))), "beside {copier}");
        }
    }
}

fn is_a_founder(identity: &Identity) -> bool {
    (0..4).any(|operator| elected(operator).identity == *identity)
}

/// It does not matter then which of them is the copy.
#[test]
fn a_payment_that_both_entries_of_a_seat_list_is_made() {
    let (network, mut wanted) = (Network::new(4), roster([0, 1, 2, 3, 3]));
    for entry in &mut wanted.validators[3..] {
        entry.stake_changes = vec![Payment { number: 0, amount: 500 }];
    }
    wanted.check(&Digest::default(), is_a_founder).unwrap();
    let Gap { stakes, unfit, .. } = network.gap(&wanted).unwrap();
    assert_eq!(stakes, [StakeChange { validator: 3, revision: 0, amount: 500 }.into()]);
    assert!(matches!(&unfit[..], [it] if it.contains("one of them is refused")), "{unfit:?}");
}
