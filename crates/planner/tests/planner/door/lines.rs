//! W10: blocks wait at the door while the bytes of earlier ones queue on the lines.

use crate::{harness::*, planned::Planned};
use lattice_ledger::OWN_PLACES;
use lattice_protocol::*;
use std::collections::VecDeque;

const VALIDATORS: u16 = 7;

/// Shard 0 logs a block of 1 MB at each height at which it has room, which is twice a second.
struct Flood {
    net: Planned,
    slot: u32,
    /// With the log times of their logging.
    coming: VecDeque<(BlockRef, u64)>,
}

fn with_data(shard: u16, slot: u32) -> Manifest {
    let (length, root) = (1_000_000.try_into().unwrap(), Digest::of(&[&slot.to_be_bytes()]));
    Manifest { data: Some(Content { length, root }), ..block(shard, slot).into() }
}

impl Flood {
    fn new() -> Self {
        Self { net: Planned::new(VALIDATORS, 1, 3), slot: 1, coming: VecDeque::new() }
    }

    fn has_room(&self, shard: u16) -> bool {
        self.net.planner.has_room_for(&self.net.net.ledger, &with_data(shard, self.slot))
    }

    /// The lines deliver the oldest block at every `nth` height. Returns those blocks' waits.
    fn run(&mut self, heights: u32, nth: u32) -> Vec<u64> {
        let mut waits_us = Vec::new();
        for height in 1..=heights {
            let (mut entries, now_us) = (Vec::new(), self.net.net.ledger.now_us());
            if let Some((block, logged_us)) = self.coming.pop_front_if(|_| height % nth == 0) {
                entries.extend((0..VALIDATORS).map(|by| read(by, block, valid(10))));
                waits_us.push(now_us - logged_us);
            }
            if self.has_room(0) {
                let block = with_data(0, self.slot);
                entries.push(Entry::Block(signed(block)));
                self.coming.push_back((block.reference(), now_us));
                self.slot += 1;
            }
            self.net.log(entries);
        }
        waits_us
    }
}

#[test]
fn a_shard_that_sends_twice_what_the_lines_carry_keeps_them_busy_and_their_queue_short() {
    let mut flood = Flood::new();
    let waits_us = flood.run(120, 2);
    assert_eq!(waits_us.len(), 60);
    assert!(waits_us.iter().all(|&wait_us| wait_us < 8 * SECOND), "{waits_us:?}");
    assert!(flood.net.planner.shards_short_of_lines().into_iter().eq([0]) && flood.has_room(1));
}

#[test]
fn it_has_all_its_places_again_once_its_bytes_come_quickly() {
    let mut flood = Flood::new();
    flood.run(60, 2);
    flood.coming.clone().into_iter().for_each(|(block, _)| {
        flood.net.read(&Vec::from_iter(0..VALIDATORS), block, valid(10));
    });
    flood.coming.clear();
    assert!(flood.run(30, 1).len() >= 29);
    assert!(flood.net.planner.shards_short_of_lines().is_empty());
}

#[test]
fn bytes_that_no_one_has_had_say_nothing_of_the_lines() {
    let mut flood = Flood::new();
    flood.run(14, u32::MAX);
    assert!(flood.coming.len() > OWN_PLACES);
    assert!(flood.net.planner.shards_short_of_lines().is_empty());
}
