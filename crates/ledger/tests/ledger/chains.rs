//! A block is accepted only as the next of its shard's chain (H1 to H6).

use crate::{
    changes::{keys, pass_motion, propose},
    harness::*,
};
use lattice_ledger::{Admissibility, Denial, Effects, Refusal};
use lattice_protocol::*;
use proptest::prelude::*;
use std::collections::BTreeMap;

const FIRST: Parent = Parent { slot: 0, digest: HexBytes([7; 32]), result: HexBytes([8; 32]) };

fn linked() -> Net {
    let mut net = Net::new(30, 3, 5);
    net.ledger = net.ledger.with_heads(&[(0, FIRST)].into());
    net
}

fn child(parent: Parent, slot: u32) -> Manifest {
    Manifest { parent: Some(parent), result: HexBytes([slot as u8; 32]), ..block(0, slot).into() }
}

fn chain(parent: Parent, length: usize) -> Vec<Manifest> {
    let next = |parent: Parent| child(parent, parent.slot + 1);
    std::iter::successors(Some(next(parent)), |it| Some(next(it.as_parent())))
        .take(length)
        .collect()
}

fn send(net: &mut Net, blocks: &[Manifest]) -> Effects {
    net.log(&Vec::from_iter(blocks.iter().map(|&block| Entry::Block(signed(block)))))
}

fn standing(net: &Net, block: Manifest) -> Admissibility {
    net.ledger.admissibility(&Entry::Block(signed(block)))
}

fn all_read(net: &mut Net, blocks: &[Manifest], reading: Reading) -> Effects {
    let votes = |it: &Manifest| {
        (0..30).map(|id| read(id, net.ledger.ballot(it.reference()), reading)).collect::<Vec<_>>()
    };
    net.log(&Vec::from_iter(blocks.iter().flat_map(votes)))
}

fn approve(net: &mut Net, blocks: &[Manifest]) -> Effects {
    all_read(net, blocks, valid(400))
}

fn refuse(net: &mut Net, block: Manifest) -> Effects {
    all_read(net, &[block], reading(Finding::Invalid, 400))
}

fn park(net: &mut Net, block: Manifest) {
    net.log(&Vec::from_iter((0..30).map(|id| lacks(id, block.reference()))));
}

/// Validator 29 objects, and all others refute it.
fn refute_an_objection(net: &mut Net, block: Manifest) -> Effects {
    let block = block.reference();
    net.log(&[report(29, block, timeout())]);
    assert_eq!(net.read_all(&Vec::from_iter(0..29), block, valid(400)).opened, [block]);
    net.log(&Vec::from_iter((0..29).map(|id| guarded(id, block, valid(400)))))
}

fn endings(effects: &Effects) -> Vec<(u32, &'static str)> {
    let ending = |verdict: &Verdict| match (verdict.decision, verdict.reason, verdict.is_orphan()) {
        (Decision::Accept, None, false) => "accept",
        (Decision::Reject, None, true) if verdict.alarm.is_none() => "orphan",
        (Decision::Reject, Some(_), false) => "reject",
        _ => panic!("{verdict:?}"),
    };
    effects.verdicts.iter().map(|verdict| (verdict.slot, ending(verdict))).collect()
}

pub fn enact(net: &mut Net, changes: &[Change]) {
    pass_motion(net, changes);
    let height = net.ledger.scheduled()[0].height;
    (height - 1..=height).for_each(|height| _ = net.ledger.govern(height, &[]));
    assert_eq!(net.enacted(), Some(changes));
}

#[test]
fn a_chain_is_logged_in_any_order_judged_at_once_and_closed_with_its_first_block() {
    let (mut net, mut blocks) = (linked(), chain(FIRST, 30));
    blocks.reverse();
    assert_eq!(send(&mut net, &blocks).logged.len(), 30);
    blocks.reverse();
    assert_eq!(endings(&approve(&mut net, &blocks[1..])), []);
    assert_eq!((net.ledger.open_blocks().count(), net.ledger.used_places(0)), (1, 1));
    assert_eq!(net.ledger.may_lapse(0, 30), Some(true));
    assert_eq!(standing(&net, blocks[29]), Admissibility::Repeat);
    assert_eq!(net.log_one(report(3, blocks[29].reference(), timeout())), Admissibility::Late);

    let effects = approve(&mut net, &blocks[..1]);
    assert_eq!(endings(&effects), Vec::from_iter((1..=30).map(|slot| (slot, "accept"))));
    assert!(effects.verdicts.iter().map(Verdict::statement).eq(blocks.iter().copied().map(Some)));
    assert_eq!(net.ledger.head(0), Some(blocks[29].as_parent()));
}

#[test]
fn a_block_must_fit_its_shard_and_come_after_its_parent() {
    let (mut net, blocks) = (linked(), chain(FIRST, 2));
    assert_eq!(standing(&net, block(0, 1).into()), Refusal::NoParent.into());
    assert_eq!(standing(&net, Manifest { shard: 1, ..blocks[0] }), Refusal::NoHead.into());
    assert_eq!(standing(&net, child(FIRST, 0)), Refusal::ParentNotEarlier.into());
    assert_eq!(send(&mut net, &blocks[1..]).admissions, [Refusal::ParentUnknown.into()]);
    assert!(net.ledger.may_want(&Entry::Block(signed(blocks[1]))));
    send(&mut net, &blocks[..1]);
    assert_eq!(standing(&net, blocks[1]), Admissibility::Admissible);
}

#[test]
fn of_eight_rivals_one_is_accepted_and_a_late_one_is_never_run() {
    let (mut net, rivals) = (linked(), Vec::from_iter((1..=8).map(|slot| child(FIRST, slot))));
    send(&mut net, &rivals);
    let mut ended = endings(&approve(&mut net, &rivals[3..]));
    ended.extend(endings(&net.log(&[])));
    let orphans = [5, 6, 7, 8, 1, 2, 3].map(|slot| (slot, "orphan"));
    assert_eq!(ended, [&[(4, "accept")][..], &orphans].concat());
    assert_eq!(endings(&send(&mut net, &[child(FIRST, 9)])), [(9, "orphan")]);
    assert_eq!(net.ledger.head(0), Some(rivals[3].as_parent()));
}

#[test]
fn a_child_that_starts_from_another_result_than_its_parents_is_an_orphan() {
    let (mut net, parent) = (linked(), child(FIRST, 1));
    let invented = child(Parent { result: HexBytes([9; 32]), ..parent.as_parent() }, 2);
    assert_eq!(endings(&send(&mut net, &[parent, invented])), [(2, "orphan")]);
}

#[test]
fn the_descendants_of_a_rejected_block_end_with_it_and_cost_its_producer_nothing_more() {
    let (mut net, blocks) = (linked(), chain(FIRST, 4));
    send(&mut net, &blocks);
    approve(&mut net, &blocks[2..3]);
    let silences = |net: &Net| (0..30).map(|id| net.ledger.work(id).silent).sum::<u64>();
    let effects = refuse(&mut net, blocks[0]);
    assert_eq!(endings(&effects), [(1, "reject"), (2, "orphan"), (3, "orphan"), (4, "orphan")]);
    assert_eq!((effects.alarms.len(), net.ledger.used_places(0), silences(&net)), (1, 1, 0));
    assert_eq!(effects.given_up().count(), 0);

    let fresh = child(FIRST, 5);
    send(&mut net, &[fresh]);
    assert_eq!(endings(&approve(&mut net, &[fresh])), [(5, "accept")]);
}

#[test]
fn a_won_dispute_waits_for_the_parent_without_lanes_and_slashes_however_that_ends() {
    for (is_good, expected) in
        [(true, ["accept", "accept", "accept"]), (false, ["reject", "orphan", "orphan"])]
    {
        let (mut net, blocks) = (linked(), chain(FIRST, 3));
        send(&mut net, &blocks);
        park(&mut net, blocks[0]);
        approve(&mut net, &blocks[2..]);
        assert_eq!(endings(&refute_an_objection(&mut net, blocks[1])), []);
        assert!((0..200).all(|_| net.wait(1).verdicts.is_empty()));
        assert_eq!((net.ledger.disputes().count(), net.ledger.waiting_disputes().count()), (0, 1));
        assert!(net.ledger.alarms().is_empty() && !net.ledger.may_open(29));

        let effects =
            if is_good { approve(&mut net, &blocks[..1]) } else { refuse(&mut net, blocks[0]) };
        assert_eq!(endings(&effects), Vec::from_iter((1..).zip(expected)));
        assert_eq!(
            (&effects.verdicts[1].slashed[..], effects.verdicts[1].reports.len()),
            (&[29][..], 30)
        );
    }
}

/// Four reports are still a quorum of five, but only three of them refute the objector.
#[test]
fn a_won_dispute_that_a_growth_undoes_gives_the_newcomer_a_whole_window() {
    let (mut net, blocks) = (Net::new(4, 1, 2), chain(FIRST, 2));
    net.ledger = net.ledger.with_heads(&[(0, FIRST)].into());
    let [parent, child] = [0, 1].map(|nth| blocks[nth].reference());
    send(&mut net, &blocks);
    net.log(&[0, 1, 2].map(|id| lacks(id, parent)));
    net.log(&[report(3, child, timeout())]);
    net.read_all(&[0, 1, 2], child, valid(400));
    net.report_all(&[0, 1, 2], child, valid(400).guarded());
    net.wait(60);
    assert!(net.open(child).awaits_parent());
    pass_motion(&mut net, &[crate::seats::add(4)]);
    net.ledger.govern(64, &[]);
    assert_eq!(net.ledger.seats().count(), 5);
    (0..25).for_each(|_| assert_eq!(endings(&net.wait(1)), []));
    net.log(&[guarded(4, child, valid(400))]);
    let effects = net.read_all(&[0, 1, 2, 4], parent, valid(400));
    assert_eq!(endings(&effects), [(1, "accept"), (2, "accept")]);
    assert_eq!(effects.verdicts[1].slashed, [3]);
}

#[test]
fn an_orphans_objection_gets_its_dispute_and_its_descendants_do_not_wait_for_that() {
    let (mut net, blocks) = (linked(), chain(FIRST, 3));
    send(&mut net, &blocks);
    net.log(&[report(29, blocks[1].reference(), timeout())]);
    assert_eq!(endings(&refuse(&mut net, blocks[0])), [(1, "reject"), (3, "orphan")]);
    let effects = refute_an_objection(&mut net, blocks[1]);
    assert_eq!(
        (endings(&effects), &effects.verdicts[0].slashed[..]),
        (vec![(2, "orphan")], &[29][..])
    );
}

#[test]
fn descendants_lapse_with_their_ancestor_and_all_can_come_back() {
    let (mut net, blocks) = (linked(), chain(FIRST, 3));
    send(&mut net, &blocks);
    park(&mut net, blocks[0]);
    approve(&mut net, &blocks[1..2]);
    net.wait(200);
    net.log(&[read(0, blocks[2].reference(), valid(400))]);
    let effects = net.wait(100);
    assert_eq!(effects.lapsed, Vec::from_iter(blocks.iter().map(Manifest::reference)));
    assert_eq!((endings(&effects), net.ledger.waiting_blocks().count()), (vec![], 0));

    assert_eq!(standing(&net, blocks[1]), Refusal::ParentUnknown.into());
    assert_eq!(send(&mut net, &blocks).logged.len(), 3);
    assert_eq!(endings(&approve(&mut net, &blocks)), [(1, "accept"), (2, "accept"), (3, "accept")]);
}

#[test]
#[should_panic(expected = "the child's slot is closed without a verdict")]
fn known_issue_k128_so_they_can_if_a_liar_has_reported_on_one() {
    let (mut net, blocks) = (linked(), chain(FIRST, 2));
    send(&mut net, &blocks);
    park(&mut net, blocks[0]);
    net.log(&[report(4, blocks[1].reference(), valid(400))]);
    approve(&mut net, &blocks[1..]);
    let mut ended = endings(&net.wait(300));
    ended.extend(endings(&send(&mut net, &blocks)));
    ended.extend(endings(&approve(&mut net, &blocks)));
    assert!(ended.contains(&(1, "accept")));
    assert_eq!(ended.len(), 2, "the child's slot is closed without a verdict");
}

#[test]
fn a_child_that_lapses_in_the_height_that_would_accept_it_needs_new_votes() {
    let (mut net, blocks) = (linked(), chain(FIRST, 2));
    send(&mut net, &blocks);
    park(&mut net, blocks[0]);
    let votes = Vec::from_iter((0..30).map(|id| read(id, blocks[1].reference(), valid(400))));
    assert_eq!(net.after(300 * SECOND, &votes).lapsed.len(), 2);
    send(&mut net, &blocks);
    assert_eq!(endings(&approve(&mut net, &blocks[..1])), [(1, "accept")]);
    assert_eq!(endings(&approve(&mut net, &blocks[1..])), [(2, "accept")]);
}

#[test]
fn descendants_of_a_lapsed_block_are_orphans_once_the_head_has_passed_it() {
    let (mut net, blocks) = (linked(), chain(FIRST, 3));
    send(&mut net, &blocks[..2]);
    park(&mut net, blocks[0]);
    approve(&mut net, &blocks[1..2]);
    assert_eq!(net.wait(300).lapsed.len(), 2);
    let anew = [child(FIRST, 4)];
    send(&mut net, &anew);
    assert_eq!(endings(&approve(&mut net, &anew)), [(4, "accept")]);

    for descendant in [blocks[2], blocks[1]] {
        let effects = send(&mut net, &[descendant]);
        assert_eq!(
            (endings(&effects), effects.lapsed),
            (vec![(descendant.slot, "orphan")], vec![])
        );
    }
}

#[test]
fn a_dispute_gets_its_verdict_even_if_the_parent_lapses() {
    let (mut net, blocks) = (linked(), chain(FIRST, 2));
    send(&mut net, &blocks);
    park(&mut net, blocks[0]);
    refute_an_objection(&mut net, blocks[1]);
    assert_eq!(net.ledger.may_lapse(0, 2), Some(false));
    let effects = net.wait(300);
    assert_eq!(
        (endings(&effects), &effects.verdicts[0].slashed[..]),
        (vec![(2, "orphan")], &[29][..])
    );
}

#[test]
fn a_long_wait_fills_only_its_own_shards_room() {
    let (mut net, blocks) = (linked(), chain(FIRST, 514));
    send(&mut net, &blocks[..1]);
    for some in blocks[1..513].chunks(32) {
        assert_eq!(send(&mut net, some).logged.len(), 32);
        approve(&mut net, some);
    }
    assert_eq!(standing(&net, blocks[513]), Refusal::ChainHeldUp.into());
    assert_eq!((net.ledger.free_places(0), net.ledger.free_places(1)), (0, 64));
    // The ledger remembers the digests of only 128 blocks that have closed.
    assert_eq!(standing(&net, blocks[1]), Admissibility::Repeat);
    assert_eq!(approve(&mut net, &blocks[..1]).verdicts.len(), 513);
    assert_eq!(standing(&net, blocks[513]), Admissibility::Admissible);
}

#[test]
#[should_panic(expected = "the branch that was given up keeps the new one out")]
fn known_issue_k150_a_full_chain_takes_a_block_that_names_its_head() {
    let (mut net, blocks) = (linked(), chain(FIRST, 513));
    send(&mut net, &blocks[..1]);
    park(&mut net, blocks[0]);
    for some in blocks[1..].chunks(32) {
        assert_eq!(send(&mut net, some).logged.len(), 32);
        approve(&mut net, some);
    }
    net.wait(50);
    let anew = standing(&net, child(FIRST, 1000));
    assert_eq!(
        anew,
        Admissibility::Admissible,
        "the branch that was given up keeps the new one out"
    );
}

#[test]
fn a_report_on_a_block_that_waited_is_told_with_its_verdict() {
    let (mut net, blocks) = (linked(), chain(FIRST, 2));
    send(&mut net, &blocks);
    net.log(&[report(4, blocks[1].reference(), valid(400))]);
    assert_eq!(approve(&mut net, &blocks[1..]).unlisted, []);
    let told = Report { validator: 4, block: blocks[1].reference(), reading: valid(400) };
    assert_eq!(approve(&mut net, &blocks[..1]).unlisted, [told]);
}

#[test]
fn a_motion_sets_moves_and_clears_a_head_and_open_blocks_go_by_the_new_one() {
    let (mut net, unlinked) = (Net::new(30, 3, 5), Manifest::from(block(0, 1)));
    let set = |shard, head| Change::from(HeadChange { shard, head });
    assert_eq!(propose(&mut net, 0, &[set(40, None)]), Err(ChangeError::UnknownShard(40).into()));
    send(&mut net, &[unlinked]);
    enact(&mut net, &[set(0, Some(FIRST))]);
    assert_eq!(endings(&approve(&mut net, &[unlinked])), [(1, "orphan")]);

    // The chain skips a block that no one can run.
    let stuck = child(FIRST, 2);
    let after = chain(stuck.as_parent(), 3);
    send(&mut net, &[&[stuck][..], &after].concat());
    approve(&mut net, &after[..1]);
    enact(&mut net, &[set(0, Some(stuck.as_parent()))]);
    assert_eq!(endings(&net.log(&[])), [(2, "orphan"), (3, "accept")]);

    approve(&mut net, &after[2..]);
    enact(&mut net, &[set(0, None)]);
    assert_eq!(endings(&net.log(&[])), [(4, "orphan"), (5, "orphan")]);
    assert_eq!(standing(&net, block(0, 6).into()), Admissibility::Admissible);

    enact(&mut net, &[Change::RetireShard { shard: 1 }]);
    assert_eq!(propose(&mut net, 0, &[set(1, Some(FIRST))]), Err(Denial::RetiredShard(1)));
    enact(&mut net, &[Change::AddShard { shard: 40, key: <_>::default() }, set(40, Some(FIRST))]);
    assert_eq!(net.ledger.heads().last(), Some(Some(FIRST)));
}

#[test]
fn blocks_that_wait_outlast_a_change_of_keys() {
    let (mut net, blocks) = (linked(), chain(FIRST, 3));
    send(&mut net, &blocks);
    refute_an_objection(&mut net, blocks[1]);
    approve(&mut net, &blocks[2..]);
    enact(&mut net, &[keys(5, 0)]);
    net.wait(40);
    assert_eq!(
        endings(&approve(&mut net, &blocks[..1])),
        [(1, "accept"), (2, "accept"), (3, "accept")]
    );
}

proptest! {
    /// Each block is `back` blocks after its parent, and each step does something to one of them.
    #[test]
    fn whatever_happens_to_a_tree_of_blocks_the_accepted_are_one_chain(
        backs in prop::collection::vec(prop_oneof![4 => Just(1usize), 1 => 2..5usize], 12),
        steps in prop::collection::vec((0..12usize, 0..10u8), 0..80),
    ) {
        let (mut net, mut blocks) = (linked(), Vec::<Manifest>::new());
        for (at, back) in backs.into_iter().enumerate() {
            let parent = at.checked_sub(back).map_or(FIRST, |it| blocks[it].as_parent());
            blocks.push(child(parent, at as u32 + 1));
        }
        let mut verdicts = Vec::new();
        for (at, step) in steps {
            let (block, objector) = (blocks[at].reference(), at as u16);
            let everyone = |say: &dyn Fn(u16) -> Entry| Vec::from_iter((0..30).map(say));
            let effects = match step {
                0..3 => send(&mut net, &blocks[..=at]),
                3..5 => approve(&mut net, &blocks[at..=at]),
                5 => refuse(&mut net, blocks[at]),
                6 => net.log(&everyone(&|id| lacks(id, block))),
                7 => net.log(&[report(objector, block, timeout())]),
                8 => net.log(&everyone(&|id| guarded(id, block, valid(400)))),
                _ => net.wait(30 * at as u64),
            };
            verdicts.extend(effects.verdicts);
        }
        for _ in 0..4 {
            verdicts.extend(send(&mut net, &blocks).verdicts);
            verdicts.extend(approve(&mut net, &blocks).verdicts);
            verdicts.extend(net.wait(60).verdicts);
        }
        let (mut head, mut decided) = (FIRST, BTreeMap::new());
        for verdict in &verdicts {
            let block = verdict.statement().unwrap();
            prop_assert!(decided.insert(block.slot, verdict).is_none());
            prop_assert!(!verdict.is_orphan() || block.parent != Some(head));
            if verdict.decision == Decision::Accept {
                prop_assert_eq!(block.parent, Some(head));
                head = block.as_parent();
            }
        }
        prop_assert_eq!((decided.len(), net.ledger.head(0)), (blocks.len(), Some(head)));
        prop_assert_eq!(net.ledger.waiting_blocks().count(), 0);
    }
}
