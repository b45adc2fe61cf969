use super::{SECOND, empty_chain, grow};
use crate::{
    Fetch, Fetched, Item, Message, Piece,
    catch_up::{CatchUp, Gap, PIECE_BYTES, Uploads, check_batches, check_headers, check_page},
    chain::{Chain, Lineage, SNAPSHOT_HEIGHTS, Snapshot},
};
use lattice_link::DATAGRAM_BYTES;
use lattice_ordering::{Ballot, Batch, CertifiedBallot};
use lattice_protocol::{Certificate, Digest, Header, HexBytes, Seats, ValidatorId, Verdict};
use lattice_store::{Archive, CANDIDATE, Lack, MemoryDisk};
use std::sync::Arc;
use tokio::time::Instant;

pub fn empty_archive() -> Archive {
    lattice_store::open(Arc::new(MemoryDisk::new()), &Digest::default(), 0).unwrap().archive
}

#[test]
fn batches_are_taken_only_if_they_continue_the_chain() {
    let (mut ahead, mut behind) = (empty_chain(), empty_chain());
    let mut batches: Vec<_> = (0..5).map(|_| grow(&mut ahead)).collect();
    batches.reverse();
    let newest = ahead.settled().digest;
    let mut doctored = batches.clone();
    doctored[2].body = "other".into();
    for false_run in [&doctored, &batches[1..], &[]] {
        assert_eq!(check_batches(&postcard::to_stdvec(false_run).unwrap(), newest), None);
    }
    let served = Item::Batches { newest, above: 0 }.encode(&ahead, &empty_archive()).unwrap();
    for batch in check_batches(&served, newest).unwrap() {
        behind.hold(batch, Instant::now());
    }
    assert!(matches!(behind.lineage(newest), Lineage::Whole(way) if way.len() == 5));
}

#[test]
fn headers_are_taken_only_if_they_continue_the_chain() {
    let mut ahead = empty_chain();
    let mut headers: Vec<_> = (0..5).map(|_| grow(&mut ahead).header).collect();
    headers.reverse();
    let newest = ahead.settled().digest;
    let served = Item::Headers { newest, above: 1 }.encode(&ahead, &empty_archive()).unwrap();
    assert_eq!(check_headers(&served, newest).unwrap(), headers[..4]);
    let mut doctored = headers.clone();
    doctored[4].body = Digest::default();
    for false_run in [&doctored, &headers[1..], &[]] {
        assert_eq!(check_headers(&postcard::to_stdvec(false_run).unwrap(), newest), None);
    }
}

/// A node that holds 40 batches, but for those of the `lost` heights, and has planned to get the rest.
fn lacking(lost: std::ops::Range<u64>, now: Instant) -> (CatchUp, Chain) {
    lacking_as(0, lost, now)
}

fn lacking_as(me: ValidatorId, lost: std::ops::Range<u64>, now: Instant) -> (CatchUp, Chain) {
    let (mut ahead, mut behind) = (empty_chain(), empty_chain());
    let batches = (0..40).map(|_| grow(&mut ahead));
    let is_held = |batch: &Batch| !lost.contains(&batch.header.height);
    batches.filter(is_held).for_each(|batch| _ = behind.hold(batch, now));
    let Lineage::Broken { missing, anchor } = behind.lineage(ahead.settled().digest) else {
        panic!("nothing lacks");
    };
    let mut laggard = CatchUp::new(me, &Seats::full(4), [0; 32], now);
    let certificate = Certificate { signers: <_>::default(), signature: <_>::default() };
    let ballot = Ballot::notarize(&ahead.settled().header, 0);
    laggard.set_goal(Some(CertifiedBallot { ballot, certificate }));
    laggard.plan(Some(Gap { missing, anchor }), &behind, 0, now);
    (laggard, behind)
}

#[test]
fn only_the_batches_that_lack_are_fetched_and_old_verdicts_wait_for_them() {
    let now = Instant::now();
    let (mut laggard, _) = lacking(30..32, now);
    let hole = Lack { sequences: 0..9, tree_size: 9, root: Digest::default() };
    laggard.plan_history(Some(hole), now);
    let items = Vec::from_iter(laggard.requests(None, now).into_iter().map(|(_, it)| it.item));
    assert!(matches!(items[..], [Item::Batches { above: 29, .. }]), "{items:?}");
}

/// In fault seed 45810036 one did not ask for them in 70 s.
#[test]
fn an_elected_newcomer_fetches_old_verdicts_while_it_follows_the_log() {
    let now = Instant::now();
    let (mut newcomer, _) = lacking_as(CANDIDATE, 30..32, now);
    let hole = Lack { sequences: 0..9, tree_size: 9, root: Digest::default() };
    newcomer.plan_history(Some(hole), now);
    let items = Vec::from_iter(newcomer.requests(None, now).into_iter().map(|(_, it)| it.item));
    assert!(items.iter().any(|it| matches!(it, Item::Batches { .. })), "{items:?}");
    assert!(items.iter().any(|it| matches!(it, Item::Verdicts { .. })), "{items:?}");
}

#[test]
fn a_node_knows_that_it_is_far_behind_before_it_needs_a_snapshot() {
    let (laggard, mut chain) = lacking(30..32, Instant::now());
    assert!(laggard.is_far_behind(&chain));
    let last_linked = chain.batches_since_snapshot().find(|batch| batch.header.height == 29);
    let Lineage::Whole(way) = chain.lineage(last_linked.unwrap().header.digest()) else {
        panic!("an early batch lacks");
    };
    chain.execute_lineage(&way).unwrap();
    assert!(!laggard.is_far_behind(&chain), "it is only eleven heights behind");
}

#[test]
fn a_goal_is_given_up_once_a_newer_snapshot_must_exist() {
    let (mut laggard, _) = lacking(1..39, Instant::now());
    let view = laggard.goal().unwrap().ballot.view;
    laggard.drop_stale_goal(view + SNAPSHOT_HEIGHTS / 2);
    assert!(laggard.goal().is_some());
    laggard.drop_stale_goal(view + SNAPSHOT_HEIGHTS + 1);
    assert!(laggard.goal().is_none());
}

#[test]
fn a_snapshot_waits_only_for_verdicts_that_the_node_may_have_signed() {
    let (mut ahead, now) = (empty_chain(), Instant::now());
    let batches: Vec<_> = (0..SNAPSHOT_HEIGHTS).map(|_| grow(&mut ahead)).collect();
    let anchor = ahead.settled().header;
    let first_asked = |unsettled: usize, held| {
        let (mut behind, mut laggard) =
            (empty_chain(), CatchUp::new(0, &Seats::full(4), [0; 32], now));
        batches[..unsettled].iter().for_each(|batch| _ = behind.hold(batch.clone(), now));
        let certificate = Certificate { signers: <_>::default(), signature: <_>::default() };
        laggard
            .set_goal(Some(CertifiedBallot { ballot: Ballot::notarize(&anchor, 0), certificate }));
        laggard.plan(
            Some(Gap { missing: anchor.parent, anchor: Some(anchor) }),
            &behind,
            held,
            now,
        );
        laggard.requests(None, now)[0].1.item
    };
    let (signed, size) = (batches[9].header.verdict_count, anchor.verdict_count);
    assert_eq!(first_asked(0, 0), Item::Snapshot { digest: anchor.snapshot });
    assert_eq!(first_asked(0, 2), Item::Verdicts { from: 2, to: 3, size });
    assert_eq!(first_asked(10, 0), Item::Verdicts { from: 0, to: signed, size });
}

#[test]
fn verdicts_are_taken_only_with_a_proof_of_their_place() {
    let (archive, mut ahead) = (empty_archive(), empty_chain());
    for _ in 0..SNAPSHOT_HEIGHTS {
        grow(&mut ahead);
        archive.append(&ahead.settled().effects.verdicts).unwrap();
    }
    let Header { verdict_count: size, verdict_root: root, .. } = ahead.settled().header;
    let served = Item::Verdicts { from: 3, to: 13, size }.encode(&ahead, &archive).unwrap();
    let page = check_page(&served, 3, 13, size, root).unwrap();
    assert_eq!(page.before, archive.frontier_at(3).unwrap());
    assert_eq!(page.verdicts, archive.page(3, 10, usize::MAX).unwrap());
    assert!(check_page(&served, 3, 12, size, root).is_none());
    assert!(check_page(&served, 5, 15, size, root).is_none());

    let (peaks, verdicts, path): (Vec<Digest>, Vec<Verdict>, Vec<Digest>) =
        postcard::from_bytes(&served).unwrap();
    let takes = |peaks: &[Digest], verdicts: &[Verdict], path: &[Digest]| {
        let bytes = postcard::to_stdvec(&(peaks, verdicts, path)).unwrap();
        check_page(&bytes, 3, 13, size, root).is_some()
    };
    for index in 0..verdicts.len() {
        let (mut changed, mut shortened) = (verdicts.clone(), verdicts.clone());
        changed[index].slashed.push(0);
        shortened.remove(index);
        assert!(!takes(&peaks, &changed, &path) && !takes(&peaks, &shortened, &path));
    }
    for hashes in [&[][..], &path[1..], &vec![HexBytes([0; 32]); 1000]] {
        assert!(!takes(&peaks, &verdicts, hashes) && !takes(hashes, &verdicts, &path));
    }
    assert!(!takes(&peaks, &[], &path) && takes(&peaks, &verdicts, &path));
}

#[test]
fn a_piece_fits_one_datagram() {
    /// The link takes this much of a datagram that goes through two relays.
    const FRAME_BYTES: usize = 120;
    let piece = Piece { index: u16::MAX, count: u16::MAX, bytes: vec![0; PIECE_BYTES].into() };
    let answer = Fetched { transfer: u32::MAX, stamp: u32::MAX, piece: Some(piece) };
    assert!(Message::Fetched(answer).encode().len() + FRAME_BYTES <= DATAGRAM_BYTES);
}

#[test]
fn greedy_peers_get_a_bounded_share_and_starve_no_one() {
    let now = Instant::now();
    let (mut uploads, item) = (Uploads::new(now), Item::Snapshot { digest: Digest::default() });
    let mut ask = |peer, at| {
        let fetch = Fetch { item, transfer: 0, stamp: 0, pieces: vec![0; 1000] };
        uploads.answer(crate::peer::Peer::Seat(peer), fetch, |_| Some("snapshot".into()), at).len()
    };
    let given: Vec<usize> = (0..10).map(|peer| (0..500).map(|_| ask(peer, now)).sum()).collect();
    assert!(given.iter().all(|pieces| (1..3100).contains(pieces)), "{given:?}");
    assert!(given.iter().sum::<usize>() < 12_500, "{given:?}");
    assert!(ask(0, now + SECOND) > 0);
}

#[test]
fn a_chain_prunes_behind_its_snapshots_and_another_goes_on_from_one() {
    let mut ahead = empty_chain();
    let batches: Vec<_> = (0..4 * SNAPSHOT_HEIGHTS).map(|_| grow(&mut ahead)).collect();
    let kept = batches.iter().filter(|batch| ahead.batch(&batch.header.digest()).is_some());
    assert_eq!((kept.count() as u64, ahead.snapshots().count()), (SNAPSHOT_HEIGHTS + 1, 2));

    let (mut behind, snapshot) = (empty_chain(), ahead.snapshots().next().unwrap().clone());
    let cut = Snapshot { bytes: snapshot.bytes.slice(1..), ..snapshot.clone() };
    assert!(behind.install(cut, Instant::now()).is_err());
    behind.install(snapshot, Instant::now()).unwrap();
    assert_eq!(grow(&mut behind), grow(&mut ahead));
}
