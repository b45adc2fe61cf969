use super::{COMMITTEE, body, empty_chain, grow};
use crate::{
    NodeError,
    body::Body,
    chain::{Chain, Lineage, SNAPSHOT_HEIGHTS, State, UNSETTLED_STATES},
};
use lattice_ordering::Batch;
use lattice_protocol::{Committee, Digest, Genesis, Header, PROTOCOL_VERSION};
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

/// Has `chain` execute an empty height of this protocol on `parent`, as if a quorum had signed it.
fn certify(chain: &mut Chain, parent: Header, version: u16) -> Result<Header, NodeError> {
    let (view, body) = (parent.view + 1, body(parent.view + 1, &[]));
    let header = Header {
        version,
        height: view,
        view,
        time_us: view,
        parent: parent.digest(),
        body: Digest::of(&[&body]),
        ..parent
    };
    chain.hold(Batch { header, body }, Instant::now());
    chain.execute_certified(&header.digest()).map(|state| state.header)
}

#[test]
fn earlier_protocols_are_only_replayed_and_never_follow_later_ones() {
    let committee = Committee::new(Genesis { version: 1, ..COMMITTEE.genesis().clone() }).unwrap();
    let mut chain = Chain::new(State::genesis(&committee, Instant::now()));
    let genesis = chain.settled().header;
    let old = certify(&mut chain, genesis, 1).unwrap();

    let (parent, empty) = (chain.tip(), Body::decode(&body(2, &[])).unwrap());
    assert_eq!(
        parent.child(2, 2, Digest::default(), empty, parent.drift).header.version,
        PROTOCOL_VERSION
    );

    let second = certify(&mut chain, old, 2).unwrap();
    let third = certify(&mut chain, second, 3).unwrap();
    let fourth = certify(&mut chain, third, 4).unwrap();
    for (parent, version) in [(second, 1), (third, 1), (third, 2), (fourth, 2), (fourth, 3)] {
        assert!(matches!(certify(&mut chain, parent, version), Err(NodeError::Diverged(_))));
        assert!(certify(&mut chain, parent, parent.version).is_ok());
    }
    assert!([4, 3, 1].iter().all(|&version| certify(&mut chain, old, version).is_ok()));

    let mut born_new = empty_chain();
    let genesis = born_new.settled().header;
    assert!(matches!(certify(&mut born_new, genesis, 1), Err(NodeError::Diverged(1))));
}
