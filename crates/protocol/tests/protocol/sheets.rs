use crate::{committee, secret};
use lattice_protocol::{BlockRef, BriefSheet, Finding, HexBytes, Reading, Sheet, Signed};

fn block(slot: u32) -> BlockRef {
    BlockRef { shard: 1, slot, digest: HexBytes([slot as u8; 32]) }
}

fn sheet() -> Signed<Sheet> {
    let reading = Reading { finding: Finding::Valid, time_us: 1, ratio_ppm: 2, probe_ns: 3 };
    let lines = (0..4).map(|slot| (block(slot), reading)).collect();
    secret(1).sign(committee(4).id(), Sheet { validator: 1, front: None, lines })
}

#[test]
fn a_sheet_may_lose_its_front_and_nothing_else() {
    let committee = committee(4);
    let is_signed_after = |change: fn(&mut Sheet)| {
        let mut sheet = sheet();
        sheet.message.drop_front(1);
        change(&mut sheet.message);
        committee.verify_with_sheets(&[], &[sheet])
    };
    assert!(is_signed_after(|_| {}) && is_signed_after(|it| it.drop_front(2)));
    let changes: [fn(&mut Sheet); 9] = [
        |it| it.validator = 2,
        |it| it.front = None,
        |it| _ = it.lines.pop(),
        |it| _ = it.lines.remove(0),
        |it| it.lines.swap(0, 1),
        |it| it.lines[0].0.shard = 0,
        |it| it.lines[1].0.digest.0[31] ^= 1,
        |it| it.lines[1].1.time_us = 2,
        |it| it.lines[2].1.finding = Finding::Invalid,
    ];
    assert_eq!(changes.map(is_signed_after), [false; 9]);
}

#[test]
fn a_brief_sheet_is_read_only_with_the_blocks_that_its_author_meant() {
    let brief = BriefSheet::of(&sheet(), 0, |block| block.slot > 0);
    assert_eq!(brief.in_full(|_, slot| (slot > 0).then(|| block(slot))), Some(sheet()));
    assert_eq!(brief.in_full(|_, slot| (slot != 2).then(|| block(slot))), None);
    assert_eq!(brief.in_full(|_, slot| Some(BlockRef { slot, ..block(1) })), None);
}
