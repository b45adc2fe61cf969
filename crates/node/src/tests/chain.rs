use super::{empty_chain, grow};
use crate::chain::{Chain, Lineage, SNAPSHOT_HEIGHTS, UNSETTLED_STATES};
use lattice_protocol::Digest;
use std::sync::Arc;
use tokio::time::Instant;

fn way_to(chain: &Chain, digest: Digest) -> Vec<Digest> {
    let Lineage::Whole(way) = chain.lineage(digest) else { panic!("a batch is missing") };
    way
}

#[test]
fn heights_that_are_not_final_keep_few_ledgers_and_the_rest_come_back_when_needed() {
    let (mut finalizing, mut stalled, mut ledgers) = (empty_chain(), empty_chain(), Vec::new());
    for _ in 0..3 * SNAPSHOT_HEIGHTS {
        let batch = grow(&mut finalizing);
        stalled.hold(batch.clone(), Instant::now());
        let state = stalled.execute_lineage(&way_to(&stalled, batch.header.digest())).unwrap();
        ledgers.push(Arc::downgrade(&state.ledger));
    }
    let kept: Vec<_> = ledgers.iter().map(|ledger| ledger.strong_count() > 0).collect();
    let (older, newest) = kept.split_at(kept.len() - UNSETTLED_STATES);
    assert!(!older.contains(&true) && !newest.contains(&false), "{kept:?}");

    // A leader may build on any notarized batch whose later views were all nullified.
    let way = way_to(&stalled, finalizing.settled().digest);
    assert_eq!(stalled.execute_lineage(&way[..100]).unwrap().digest, way[99]);
    assert_eq!(stalled.tip().digest, finalizing.settled().digest);

    for digest in &way {
        let state = stalled.execute_certified(digest).unwrap();
        stalled.settle(state);
    }
    assert_eq!(stalled.settled().ledger, finalizing.settled().ledger);
    assert_eq!(stalled.snapshot_height(), 3 * SNAPSHOT_HEIGHTS);
}
