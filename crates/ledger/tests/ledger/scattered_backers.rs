//! Vouches that lie far from the front of a bad block's order (N3).

use crate::harness::*;

/// A block whose batch is lost with a dying leader gets a new order, with its backers anywhere in it.
/// Leaders wait for a quorum's votes on such a block, but not in a storm (W8).
#[test]
#[should_panic(expected = "its backers went free")]
fn known_issue_backers_who_are_far_down_a_new_order_are_slashed() {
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
