use crate::harness::*;
use lattice_ledger::{AlarmKind, Phase, Refusal, Standing};
use lattice_protocol::*;

/// Sends a block to shard 3 and has its backers pass until it is rejected. Returns the alarms' shards.
fn send_bad(net: &mut Net, slot: u32) -> Result<Vec<u16>, Standing> {
    let block = block(3, slot);
    let standing = net.log_one(Entry::Block(signed(block)));
    if standing != Standing::Admissible {
        return Err(standing);
    }
    loop {
        let backers = net.backers(block.reference()).into_iter();
        let effects = net.log(&Vec::from_iter(backers.map(|v| pass(v, block.reference()))));
        if !effects.verdicts.is_empty() {
            assert!(effects.alarms.iter().all(|alarm| alarm.kind == AlarmKind::BadProducer));
            return Ok(effects.alarms.iter().filter_map(|alarm| alarm.shard).collect());
        }
    }
}

#[test]
fn a_refused_block_names_its_shard_which_alone_needs_the_margin_for_a_minute() {
    let mut net = Net::new(900, 3, 30);
    assert_eq!([0, 1].map(|slot| send_bad(&mut net, slot)), [Ok(vec![3]), Ok(vec![])]);
    let mut needs_margin = |seconds, shard, slot| {
        net.after(seconds * SECOND, &[Entry::Block(signed(block(shard, slot)))]);
        net.open(block(shard, slot).reference()).needs_margin
    };
    let needs = [needs_margin(0, 4, 0), needs_margin(59, 3, 2), needs_margin(1, 3, 3)];
    assert_eq!(needs, [false, true, false]);
}

#[test]
fn only_a_flood_of_bad_blocks_is_turned_away_and_only_while_it_is_paid_off() {
    let mut net = Net::new(30, 3, 6);
    for slot in 0..100 {
        net.wait(5);
        assert!(send_bad(&mut net, slot).is_ok());
    }
    let refused = (100..120).find_map(|slot| send_bad(&mut net, slot).err());
    assert_eq!(refused, Some(Refusal::ShardInDebt.into()));
    assert_eq!(net.log_one(Entry::Block(signed(block(4, 0)))), Standing::Admissible);
    net.wait(5);
    assert!(send_bad(&mut net, 200).is_ok());
}

fn send(net: &mut Net, shards: std::ops::Range<u16>, slots: std::ops::Range<u32>) {
    let blocks = shards.flat_map(|shard| slots.clone().map(move |slot| block(shard, slot)));
    net.log(&Vec::from_iter(blocks.map(|block| Entry::Block(signed(block)))));
}

fn started(net: &Net) -> usize {
    net.ledger.open_blocks().filter(|open| open.phase != Phase::Queued).count()
}

#[test]
fn hasty_shards_leave_the_lanes_room_only_while_a_modest_one_sends_blocks() {
    let mut net = Net::new(900, 3, 30);
    send(&mut net, 0..13, 0..10);
    assert_eq!(started(&net), 130);

    let mut net = Net::new(900, 3, 30);
    send(&mut net, 39..40, 0..1);
    send(&mut net, 0..13, 0..10);
    assert_eq!(started(&net), 54);
    // Neither a modest shard's burst nor a hasty one's only block waits for them.
    send(&mut net, 20..21, 0..4);
    send(&mut net, 21..22, 0..10);
    assert_eq!(started(&net), 54 + 4 + 1);
}

#[test]
fn a_block_that_its_checkers_find_long_puts_its_shard_in_doubt() {
    for (approvals, time_ms, is_doubted) in [(16, 1600, true), (15, 1600, false), (29, 1400, false)]
    {
        let mut net = Net::new(900, 3, 30);
        let (long, _) = net.backed();
        let (late_backers, mut checkers) = (net.backers(long), net.checkers(long));
        checkers.retain(|checker| !late_backers.contains(checker));
        net.report_all(&checkers[..approvals], long, valid(time_ms));
        send(&mut net, long.shard..long.shard + 1, 100..101);
        assert_eq!(net.open(block(long.shard, 100).reference()).needs_margin, is_doubted);
    }
}
