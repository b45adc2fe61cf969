//! Shards that are added and retired (G9).

use crate::{
    changes::{approvals, pass_motion, propose},
    harness::*,
};
use lattice_ledger::{Admissibility, Class, Denial, Refusal};
use lattice_protocol::*;

pub fn add(shard: u16) -> Change {
    Change::AddShard { shard, key: HexBytes([1; 32]) }
}

fn retire(shard: u16) -> Change {
    Change::RetireShard { shard }
}

fn admissibility(net: &Net, block: Block) -> Admissibility {
    net.ledger.admissibility(&Entry::Block(signed(block)))
}

#[test]
fn a_new_shard_takes_blocks_from_its_handover_on() {
    let mut net = Net::new(4, 1, 1);
    pass_motion(&mut net, &[add(40), add(41)]);
    assert_eq!(admissibility(&net, block(41, 0)), Refusal::UnknownShard.into());
    net.ledger.govern(64, &[]);
    assert_eq!(net.log_one(Entry::Block(signed(block(41, 0)))), Admissibility::Admissible);
    let verdicts = net.read_all(&[0, 1, 2, 3], block(41, 0).reference(), valid(400)).verdicts;
    assert_eq!((verdicts[0].decision, net.ledger.rules().shards), (Decision::Accept, 42));
}

#[test]
fn a_retired_shards_open_blocks_get_their_verdicts_and_no_slot_is_used_twice_if_it_returns() {
    let mut net = Net::new(30, 3, 5);
    let (disputed, backers, _) = net.disputed(Class::Bad);
    net.log_one(Entry::Block(signed(block(0, 1))));
    pass_motion(&mut net, &[retire(0)]);
    net.ledger.govern(64, &[]);
    let admissions = [1, 2].map(|slot| admissibility(&net, block(0, slot)));
    assert_eq!(admissions, [Admissibility::Repeat, Refusal::RetiredShard.into()]);
    let judged = net.report_all(&net.unreported(disputed), disputed, timeout()).verdicts;
    let plain = block(0, 1).reference();
    let accepted = net.read_all(&net.silent(plain), plain, valid(400)).verdicts;
    assert_eq!((&judged[0].slashed, accepted[0].decision), (&backers, Decision::Accept));

    pass_motion(&mut net, &[add(0)]);
    net.ledger.govern(128, &[]);
    let admissions = [1, 2].map(|slot| admissibility(&net, Block { units: 2, ..block(0, slot) }));
    assert_eq!(admissions, [Refusal::OtherBlock.into(), Admissibility::Admissible]);
    assert_eq!(net.ledger.rules().shards, 40);
}

#[test]
fn each_change_is_held_to_the_shards_that_earlier_ones_leave() {
    let mut net = Net::new(4, 1, 1);
    pass_motion(&mut net, &[add(40), retire(1)]);
    for (changes, denial) in [
        (vec![add(42)], ChangeError::NextShard(41).into()),
        (vec![add(40)], Denial::OpenShard(40)),
        (vec![add(2)], Denial::OpenShard(2)),
        (vec![add(41), add(41)], Denial::OpenShard(41)),
        (vec![add(MAX_SHARDS)], ChangeError::TooManyShards.into()),
        (vec![retire(1)], Denial::RetiredShard(1)),
        (vec![retire(40)], ChangeError::UnknownShard(40).into()),
        (vec![Change::Producer { shard: 1, key: HexBytes([1; 32]) }], Denial::RetiredShard(1)),
        (vec![Change::Rules(net.ledger.rules().clone())], ChangeError::FixedRule.into()),
    ] {
        assert_eq!(propose(&mut net, 1, &changes), Err(denial));
    }
}

#[test]
fn a_new_shard_drops_its_rivals_and_outlasts_rules_that_were_made_before_it() {
    let mut net = Net::new(4, 1, 1);
    let rules = Rules { checkers: 2, ..net.ledger.rules().clone() };
    let amendment = propose(&mut net, 1, &[Change::Rules(rules.clone())]).unwrap();
    propose(&mut net, 2, &[add(40), add(41)]).unwrap();
    propose(&mut net, 3, &[Change::Producer { shard: 1, key: HexBytes([1; 32]) }]).unwrap();
    pass_motion(&mut net, &[add(40), retire(1)]);
    assert!(net.ledger.open_motions().map(|open| open.motion.validator).eq([1]));
    net.ledger.govern(2, &approvals(&amendment, 0..4));
    net.ledger.govern(64, &[]);
    assert_eq!(*net.ledger.rules(), Rules { shards: 41, ..rules });
}

#[test]
fn the_rules_keep_their_limits_up_to_the_most_shards() {
    let mut net = Net::new(4, 1, 1);
    for changes in Vec::from_iter((40..MAX_SHARDS).map(add)).chunks(MAX_MOTION_CHANGES) {
        pass_motion(&mut net, changes);
        assert_eq!(net.ledger.coming_rules().validate(), Ok(()));
    }
    net.ledger.govern(64, &[]);
    assert_eq!(admissibility(&net, block(MAX_SHARDS - 1, 0)), Admissibility::Admissible);
}
