//! Liars who choose their slots, claims and moments.

use crate::harness::*;
use lattice_ledger::Seat;
use lattice_protocol::*;
use std::collections::BTreeMap;

/// Validators below this number lie.
const LIARS: ValidatorId = 300;
/// A draw has about 60 of the honest before its 30th liar.
const MOST_VICTIMS: usize = 90;

#[test]
fn a_producer_cannot_choose_its_backers_or_checkers_by_its_slot() {
    let net = Net::new(900, 3, 30);
    let seats = |slot| {
        let (mut ledger, block) = (net.ledger.clone(), block(0, slot));
        let drawn = |seats: &[Seat]| -> Vec<ValidatorId> {
            seats.iter().map(|seat| seat.validator).collect()
        };
        ledger.apply(SECOND, &Digest::of(&[b"first"]), &[Entry::Block(signed(block))]);
        let backers = drawn(&ledger.open_block(0, slot).unwrap().backers);
        let vouch = |&backer| report(backer, block.reference(), valid(400));
        let vouches: Vec<Entry> = backers.iter().map(vouch).collect();
        ledger.apply(2 * SECOND, &Digest::of(&[b"second"]), &vouches);
        (backers, drawn(&ledger.open_block(0, slot).unwrap().checkers))
    };
    for slot in [1, 2, 1000, u32::MAX] {
        assert_eq!(seats(slot), seats(0), "slot {slot}");
    }
}

#[test]
fn a_third_that_answers_first_cannot_make_a_dispute_free() {
    for length_ms in [1500, 1900, 2100, 2400, 2700] {
        let mut net = Net::new(900, 3, 30);
        let block = net.submit();
        let backers = net.backers(block);
        net.report_all(&backers, block, valid(1000));
        let opener = net.checkers(block)[0];
        net.log(&[report(opener, block, overrun())]);
        let others = net.unreported(block);
        let (liars, honest) = others.split_at(300 - backers.len() - 1);
        net.report_all(liars, block, valid(1500));
        let scattered = |&v: &ValidatorId| valid(length_ms * (75 + u64::from(v) % 51) / 100);
        let verdict = honest.chunks(100).find_map(|some| {
            let reports: Vec<_> = some.iter().map(|v| report(*v, block, scattered(v))).collect();
            net.after(SECOND, &reports).verdicts.pop()
        });
        let verdict = verdict.unwrap_or_else(|| net.wait(35).verdicts.remove(0));
        let pays = |&party: &ValidatorId| net.benched(party).is_some();
        assert!(
            pays(&opener) || backers.iter().all(pays),
            "{length_ms} ms, closed with {} reports",
            verdict.reports.len()
        );
    }
}

fn approvals(block: BlockRef, by: impl IntoIterator<Item = ValidatorId>) -> Vec<Entry> {
    by.into_iter().map(|validator| report(validator, block, valid(100))).collect()
}

fn lies(block: BlockRef, seated: Vec<ValidatorId>) -> Vec<Entry> {
    approvals(block, seated.into_iter().filter(|&validator| validator < LIARS))
}

/// What a leader can work out in advance, since it knows the beacons of its own heights.
fn foresee(net: &Net, entries: &[Entry]) -> Net {
    let mut next = Net::cold(net.ledger.rules().clone());
    next.ledger = net.ledger.clone();
    next.ledger.apply(net.ledger.now_us() + SECOND, &Digest::default(), entries);
    next
}

/// Starts nine blocks of every shard at once. Returns a few that liars alone can back, and the rest.
fn start_burst(net: &mut Net) -> (Vec<BlockRef>, Vec<BlockRef>) {
    // A short block makes the queue expect room for them all.
    let short = net.submit();
    net.log(&approvals(short, net.backers(short)));
    let burst = || (0..40).flat_map(|shard| (1..10).map(move |slot| block(shard, slot)));
    net.log(&burst().map(|block| Entry::Block(signed(block))).collect::<Vec<_>>());
    let is_target = |block: &BlockRef| block.slot == 1 && can_be_backed(net, *block);
    let (targets, rest): (Vec<_>, _) = burst().map(|block| block.reference()).partition(is_target);
    assert!(!targets.is_empty());
    (targets, rest)
}

fn can_be_backed(net: &Net, block: BlockRef) -> bool {
    lies(block, net.backers(block)).len() >= 3
}

fn is_accepted_by_liars_alone(net: &Net, block: BlockRef) -> bool {
    let checked = foresee(net, &lies(block, net.checkers(block)));
    checked.ledger.open_block(block.shard, block.slot).is_none()
}

/// Who is to open the dispute over each decoy.
type Openers = BTreeMap<BlockRef, Option<ValidatorId>>;

/// Finds `honest` a decoy to open, if need be by moving others to another that they check.
fn assign(net: &Net, honest: ValidatorId, openers: &mut Openers, seen: &mut Vec<BlockRef>) -> bool {
    for decoy in openers.keys().copied().collect::<Vec<_>>() {
        if net.open(decoy).awaits_checker(honest) && !seen.contains(&decoy) {
            seen.push(decoy);
            if openers[&decoy].is_none_or(|other| assign(net, other, openers, seen)) {
                openers.insert(decoy, Some(honest));
                return true;
            }
        }
    }
    false
}

/// Backs `target` in a batch with the objections to `decoys` of those who would check it.
fn back_beside_objections(net: &Net, target: BlockRef, decoys: &[BlockRef]) -> Net {
    let mut openers: Openers = decoys.iter().map(|&decoy| (decoy, None)).collect();
    let mut tried = Vec::new();
    loop {
        let objections =
            openers.iter().filter_map(|(&decoy, &opener)| Some(report(opener?, decoy, timeout())));
        let batch: Vec<Entry> = objections.chain(lies(target, net.backers(target))).collect();
        let backed = foresee(net, &batch);
        let is_next = |checker: &ValidatorId| {
            *checker >= LIARS && !tried.contains(checker) && tried.len() < MOST_VICTIMS
        };
        let Some(honest) = backed.checkers(target).into_iter().find(is_next) else { return backed };
        tried.push(honest);
        assign(net, honest, &mut openers, &mut Vec::new());
    }
}

#[test]
fn a_leader_cannot_choose_checkers_by_making_openers_of_the_honest() {
    let mut net = Net::new(900, 3, 30);
    let (targets, mut decoys) = start_burst(&mut net);
    decoys.retain(|&decoy| can_be_backed(&net, decoy));
    net.log(&decoys.iter().flat_map(|&each| lies(each, net.backers(each))).collect::<Vec<_>>());
    for _other_seeds in 0..8 {
        net.after(1, &[]);
        for &target in &targets {
            let backed = back_beside_objections(&net, target, &decoys);
            assert!(!is_accepted_by_liars_alone(&backed, target));
        }
    }
}

/// Has the good blocks accepted without those who would check `target`, and then backs it.
fn back_after_censoring(net: &Net, target: BlockRef) -> Net {
    let mut censored = Vec::new();
    loop {
        let hear_the_rest = |net: &Net| {
            let heard = |block| {
                approvals(block, net.checkers(block).into_iter().filter(|v| !censored.contains(v)))
            };
            let blocks = net.ledger.open_blocks().map(|open| open.reference);
            foresee(net, &blocks.flat_map(heard).collect::<Vec<_>>())
        };
        let cleared = hear_the_rest(&hear_the_rest(net));
        let backed = foresee(&cleared, &lies(target, net.backers(target)));
        let mut honest = backed.checkers(target);
        honest.retain(|checker| *checker >= LIARS && !censored.contains(checker));
        if honest.is_empty() || censored.len() > MOST_VICTIMS {
            return backed;
        }
        censored.extend(honest);
    }
}

#[test]
fn a_leader_cannot_choose_checkers_by_making_the_honest_absent() {
    let mut net = Net::new(900, 3, 30);
    let (targets, good) = start_burst(&mut net);
    net.log(&good.iter().flat_map(|&each| approvals(each, net.backers(each))).collect::<Vec<_>>());
    net.after(2_100_000, &[]);
    for target in targets {
        assert!(!is_accepted_by_liars_alone(&back_after_censoring(&net, target), target));
    }
}

#[test]
fn liars_who_pass_before_the_honest_can_vouch_do_not_reject_a_block() {
    let mut net = Net::new(900, 3, 30);
    for _ in 0..40 {
        let block = net.submit();
        // The honest lanes are busy, and take ten seconds for a seat.
        while let Some(open) = net.ledger.open_block(block.shard, block.slot) {
            if !open.checkers.is_empty() {
                break;
            }
            let is_late = |seat: &Seat| net.ledger.now_us() >= seat.drawn_us + 10 * SECOND;
            let answer = |seat: &Seat| match seat.validator {
                liar if liar < LIARS => Some(pass(liar, block)),
                honest => is_late(seat).then(|| report(honest, block, valid(400))),
            };
            let answers: Vec<Entry> = open.backers.iter().filter_map(answer).collect();
            let verdicts = net.after(SECOND / 2, &answers).verdicts;
            assert!(verdicts.iter().all(|verdict| verdict.block() != block), "{verdicts:?}");
        }
    }
}
