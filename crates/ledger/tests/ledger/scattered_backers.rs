//! Vouches that lie far from the front of a bad block's order (N3).

use crate::harness::*;
use lattice_protocol::BlockRef;

/// A block whose batch is lost with a dying leader gets a new order, with its backers anywhere in it.
#[test]
fn backers_who_are_far_down_a_new_order_are_slashed() {
    let slashed_after = |votes: usize| {
        let mut net = Net::new(150, 3, 30);
        let block = net.submit();
        let order = net.order(block);
        net.report_all(&order[147..], block, valid(400));
        let mut verdicts = net.read_all(&order[..votes], block, timeout()).verdicts;
        verdicts.extend(net.report_all(&order[..147], block, timeout().guarded()).verdicts);
        verdicts.pop().unwrap_or_else(|| net.verdict_within(60)).slashed.len()
    };
    assert_eq!(slashed_after(100), 3);
    assert_eq!(slashed_after(40), 3, "its backers went free");
}

/// The votes come in one height, or in one for each block.
#[test]
fn three_liars_cannot_make_everyone_run_many_blocks() {
    for per_height in [1, 7] {
        let mut net = Net::new(300, 3, 30);
        let blocks = [(); 14].map(|()| net.submit());
        blocks.iter().for_each(|&block| _ = net.report_all(&[0, 1, 2], block, valid(400)));
        let vote_on = |net: &mut Net, blocks: &[BlockRef]| {
            for blocks in blocks.chunks(per_height) {
                let passes = |&it| net.silent(it).into_iter().take(45).map(move |by| pass(by, it));
                net.log(&Vec::from_iter(blocks.iter().flat_map(passes)));
            }
            net.ledger.verdict_count()
        };
        assert_eq!(vote_on(&mut net, &blocks[..7]), 6);
        let honest = net.unreported(blocks[0]);
        let verdicts = net.report_all(&honest, blocks[0], timeout().guarded()).verdicts;
        assert_eq!(verdicts[0].slashed, [0, 1, 2]);
        assert_eq!((vote_on(&mut net, &blocks[7..]), net.ledger.dispute_count()), (14, 1));
    }
}
