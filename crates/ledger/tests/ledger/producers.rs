use crate::harness::*;
use lattice_ledger::{AlarmKind, Refusal, Standing};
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
