use crate::{harness::*, planned::Planned};
use lattice_ledger::{max_signatures, max_vouches};
use lattice_planner::{BatchRoom, Pool, Selection};
use lattice_protocol::*;

const FORGED: Signature = HexBytes([1; 64]);

fn sheet(validator: ValidatorId, blocks: &[BlockRef]) -> Signed<Sheet> {
    let lines = blocks.iter().map(|&block| (block, valid(400))).collect();
    signed(Sheet { validator, front: None, lines })
}

fn offer(pool: &mut Pool, from: ValidatorId, serial: u64, sheet: &Signed<Sheet>) {
    pool.add_brief(from, BriefSheet::of(sheet, serial, |_| true));
}

fn select_in(room: BatchRoom, pool: &mut Pool, net: &Planned) -> Selection {
    let are_signed = |_: &[_], all: &[Signed<Sheet>]| all.iter().all(|it| it.signature != FORGED);
    pool.select(&net.net.ledger, &net.planner, room, are_signed)
}

fn select(pool: &mut Pool, net: &Planned) -> Selection {
    select_in(net.planner.batch_room(&net.net.ledger), pool, net)
}

fn with_blocks<const COUNT: usize>() -> (Pool, Planned, [BlockRef; COUNT]) {
    let mut net = Planned::new(10, 2, 8);
    let blocks = [(); COUNT].map(|()| net.act(Net::submit));
    (Pool::default(), net, blocks)
}

#[test]
fn a_leader_takes_the_newest_sheet_without_the_front_that_is_logged() {
    let (mut pool, mut net, blocks) = with_blocks::<3>();
    offer(&mut pool, 1, 8, &sheet(1, &blocks));
    offer(&mut pool, 1, 7, &sheet(1, &blocks[..2]));
    net.read(&[1], blocks[0], valid(400));
    let mut rest = sheet(1, &blocks);
    rest.message.drop_front(1);
    assert_eq!(select(&mut pool, &net).sheets, [rest.clone()]);
    net.log(rest.message.entries());
    assert!(net.net.open(blocks[2]).vote(1).is_for() && select(&mut pool, &net).sheets.is_empty());
}

#[test]
fn a_sheet_that_is_ahead_of_the_leader_waits_and_leaves_the_last_in_use() {
    let (mut pool, mut net, [known]) = with_blocks();
    let sheets = [sheet(1, &[known]), sheet(1, &[known, block(1, 1).reference()])];
    for (serial, sent) in (0..).zip(&sheets) {
        offer(&mut pool, 1, serial, sent);
        assert_eq!(select(&mut pool, &net).sheets, sheets[..1]);
    }
    net.act(Net::submit);
    assert_eq!(select(&mut pool, &net).sheets, sheets[1..]);
}

#[test]
fn a_sheet_about_a_rival_block_makes_no_forger() {
    let (mut pool, net, [_]) = with_blocks();
    let rival = Block { units: 2, ..block(0, 0) }.reference();
    offer(&mut pool, 1, 0, &Signed { signature: FORGED, ..sheet(1, &[rival]) });
    let Selection { sheets, forgers, .. } = select(&mut pool, &net);
    assert!(sheets.is_empty() && forgers.is_empty());
}

#[test]
fn forgers_are_named_and_keep_no_true_sheet_out() {
    let (mut pool, net, blocks) = with_blocks::<2>();
    let forged = |author| Signed { signature: FORGED, ..sheet(author, &blocks) };
    offer(&mut pool, 0, u64::MAX, &forged(2));
    offer(&mut pool, 1, 0, &forged(1));
    offer(&mut pool, 3, 0, &sheet(2, &blocks));
    let Selection { sheets, forgers, .. } = select(&mut pool, &net);
    assert_eq!((sheets, forgers), (vec![sheet(2, &blocks)], vec![0, 1]));
}

#[test]
fn a_vote_against_a_block_cannot_ride_in_with_a_vouch() {
    let (mut pool, net, blocks) = with_blocks::<2>();
    let mut mixed = sheet(1, &blocks);
    mixed.message.lines[1].1 = valid(1100);
    offer(&mut pool, 1, 0, &mixed);
    assert!(select(&mut pool, &net).sheets.is_empty());
}

#[test]
fn routine_vouches_help_others_that_no_one_asked_for_to_a_margin() {
    let (mut pool, mut net) = (Pool::default(), Planned::new(90, 3, 12));
    let block = net.act(Net::submit);
    net.planner.settings.calm_batch_entries = 0;
    let order = net.net.order(block);
    // Some of the sample are silent.
    order[..5]
        .iter()
        .chain(&order[12..])
        .for_each(|&by| offer(&mut pool, by, 0, &sheet(by, &[block])));
    let sheets = select(&mut pool, &net).sheets;
    let entries = Vec::from_iter(sheets.iter().flat_map(|it| it.message.entries()));
    assert!(entries.len() < 50 && net.net.log(&entries).accepted.len() == 1);
}

#[test]
fn padded_sheets_share_a_few_seats_and_the_least_padded_come_first() {
    let (mut pool, net, [block]) = with_blocks();
    for (author, lines) in (0..).zip([500, 500, 500, 200, 200, 200, 3, 1]) {
        offer(&mut pool, author, 0, &sheet(author, &vec![block; lines]));
    }
    let authors = select(&mut pool, &net).sheets.into_iter().map(|it| it.message.validator);
    assert_eq!(Vec::from_iter(authors), [3, 4, 6, 7]);
}

#[test]
fn sheets_take_room_by_their_signatures_lines_and_bytes() {
    let (mut pool, net, blocks) = with_blocks::<30>();
    (0..10).for_each(|author| offer(&mut pool, author, 0, &sheet(author, &blocks)));
    let roomy = BatchRoom::of(1000);
    let rooms = [
        roomy,
        BatchRoom { signatures: 4, ..roomy },
        BatchRoom { vouches: 100, ..roomy },
        BatchRoom { bytes: 1200, ..roomy },
    ];
    assert_eq!(rooms.map(|room| select_in(room, &mut pool, &net).sheets.len()), [10, 4, 3, 2]);
}

#[test]
fn slow_heights_shrink_the_vouches_tenfold_and_quick_ones_bring_them_back() {
    let mut net = Planned::new(10, 2, 8);
    let rules = net.net.ledger.rules().clone();
    let mut room_after = |heights, step_us| {
        (0..heights).for_each(|_| drop(net.act(|net| net.after(step_us, &[]))));
        let room = net.planner.batch_room(&net.net.ledger);
        [room.signatures, room.vouches]
    };
    assert_eq!(room_after(4, 3 * SECOND), [max_vouches(&rules) / 10; 2]);
    assert_eq!(room_after(11, SECOND / 2), [max_signatures(&rules), max_vouches(&rules)]);
}
