use crate::harness::*;
use lattice_ledger::{Phase, Refusal, Standing};
use lattice_protocol::*;
use std::ops::Range;

fn told(net: &Net, validators: Range<ValidatorId>) -> Vec<Entry> {
    let seen_us = net.ledger.now_us();
    validators.map(|validator| Entry::Outage(signed(Outage { validator, seen_us }))).collect()
}

fn blocks(slots: impl IntoIterator<Item = u32>) -> Vec<Entry> {
    slots.into_iter().map(|slot| Entry::Block(signed(block(0, slot)))).collect()
}

fn held_up(net: &Net) -> Vec<u32> {
    net.ledger.open_blocks().filter(|open| open.is_held_up).map(|open| open.block.slot).collect()
}

/// Every seat is answered.
fn work(net: &mut Net, mut entries: Vec<Entry>) -> Vec<Verdict> {
    for block in net.ledger.open_blocks().map(|open| open.reference) {
        let seats = net.backers(block).into_iter().chain(net.checkers(block));
        entries.extend(seats.map(|validator| report(validator, block, valid(400))));
    }
    net.after(3 * SECOND, &entries).verdicts
}

#[test]
fn it_takes_a_majority_to_lift_a_bursts_deadline() {
    for (witnesses, left_open) in [(15, 0), (16, 27)] {
        let mut net = Net::new(30, 1, 2);
        net.log(&blocks(0..40));
        net.after(15 * SECOND, &told(&net, 0..witnesses));
        net.wait(35);
        assert!(
            net.ledger.open_blocks().all(|open| open.is_held_up || open.phase != Phase::Queued)
        );
        assert_eq!(held_up(&net).len(), left_open);
    }
}

#[test]
fn word_of_an_outage_counts_once_and_does_not_last() {
    let mut net = Net::new(30, 1, 2);
    let first = told(&net, 0..30);
    assert_eq!(net.log(&first).standings, [Standing::Admissible; 30]);
    assert_eq!(net.log(&told(&net, 0..30)).standings, [Standing::Repeat; 30]);
    net.wait(40);
    assert_eq!(net.log(&first).standings, [Standing::Late; 30]);
    let early = Entry::Outage(signed(Outage { validator: 0, seen_us: u64::MAX }));
    assert_eq!(net.log_one(early), Refusal::FromTheFuture.into());
    net.log(&blocks(0..40));
    assert_eq!(held_up(&net), [0; 0]);
}

#[test]
fn blocks_that_come_at_their_usual_pace_keep_their_deadline_however_long_they_queue() {
    let mut net = Net::new(30, 1, 2);
    net.log(&[told(&net, 0..30), blocks(0..40)].concat());
    for slot in 40..46 {
        net.after(6 * SECOND, &blocks([slot]));
    }
    assert_eq!(held_up(&net), Vec::from_iter(0..37));
}

#[test]
fn a_backlog_far_longer_than_a_shards_memory_is_accepted_while_new_blocks_overtake_it() {
    const BACKLOG: u32 = 600;
    let mut net = Net::new(30, 1, 2);
    net.log(&[told(&net, 0..30), blocks(BACKLOG - 3..BACKLOG)].concat());
    let mut accepted = Vec::new();
    for height in 0..600 {
        let sent = (0..BACKLOG + height / 2).filter(|slot| !accepted.contains(slot));
        for verdict in work(&mut net, blocks(sent)) {
            assert_eq!(verdict.decision, Decision::Accept, "{verdict:?}");
            let sent_at = verdict.slot.checked_sub(BACKLOG).map(|new| 2 * new + 2);
            assert!(sent_at.is_none_or(|sent_at| 3 * (height - sent_at) < 45), "{verdict:?}");
            assert!(!accepted.contains(&verdict.slot));
            accepted.push(verdict.slot);
        }
    }
    assert!((0..BACKLOG + 290).all(|slot| accepted.contains(&slot)));
    assert_eq!(net.log(&blocks(0..BACKLOG)).standings, [Refusal::SlotTooOld.into(); 600]);
}
