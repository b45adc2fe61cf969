use super::{SECOND, empty_chain, grow};
use crate::{
    Fetch,
    budget::Budget,
    catch_up::{CatchUp, Gap, PIECE_BYTES, Piece},
    chain::{Chain, Lineage, SNAPSHOT_HEIGHTS, Snapshot},
};
use lattice_protocol::{Digest, Header, HexBytes, ValidatorId, merkle::Frontier};
use lattice_store::MemoryDisk;
use std::sync::Arc;
use tokio::time::Instant;

const PEER: ValidatorId = 1;

/// A node with an empty chain that lacks all that comes before `anchor`.
struct Laggard {
    catch_up: CatchUp,
    chain: Chain,
    gap: Gap,
    now: Instant,
}

impl Laggard {
    fn new(missing: Digest, anchor: Option<Header>) -> Self {
        let (catch_up, gap) = (CatchUp::default(), Gap { missing, anchor });
        Self { catch_up, chain: empty_chain(), gap, now: Instant::now() }
    }

    fn next(&mut self, verdicts_held: u64) -> Option<Fetch> {
        let next =
            self.catch_up.next(Some(self.gap), &self.chain, verdicts_held, || PEER, self.now);
        next.map(|(_, fetch)| fetch)
    }

    fn add(&mut self, from: ValidatorId, offset: usize, piece: &[u8], is_last: bool) -> Piece {
        self.catch_up.add_piece(from, offset, piece, is_last, self.now)
    }
}

fn wanting_snapshot(bytes: &[u8]) -> Laggard {
    let anchor = Header { height: 64, snapshot: Digest::of(&[bytes]), ..Header::default() };
    let mut laggard = Laggard::new(anchor.parent, Some(anchor));
    assert_eq!(laggard.next(0), Some(Fetch::Snapshot { digest: anchor.snapshot, offset: 0 }));
    laggard
}

#[test]
fn batches_are_taken_only_as_far_as_they_continue_the_chain() {
    let mut ahead = empty_chain();
    let mut batches: Vec<_> = (0..5).map(|_| grow(&mut ahead)).collect();
    batches.reverse();
    let newest = ahead.settled().digest;
    let mut laggard = Laggard::new(newest, None);
    assert_eq!(laggard.catch_up.check_batches(batches.clone()), []);
    assert_eq!(
        (laggard.next(0), laggard.next(0)),
        (Some(Fetch::Batches { newest, above: 0 }), None)
    );

    let mut doctored = batches.clone();
    doctored[2].body = "other".into();
    assert_eq!(laggard.catch_up.check_batches(doctored), batches[..2]);
    assert_eq!(laggard.catch_up.check_batches(batches[1..].to_vec()), []);
    for batch in laggard.catch_up.check_batches(batches) {
        laggard.chain.hold(batch, laggard.now);
    }
    assert!(matches!(laggard.chain.lineage(newest), Lineage::Whole(way) if way.len() == 5));
}

#[test]
fn verdicts_are_taken_only_with_a_proof_that_they_come_next() {
    let archive = lattice_store::open(Arc::new(MemoryDisk::new()), &Digest::default(), 0);
    let (archive, mut ahead) = (archive.unwrap().archive, empty_chain());
    for _ in 0..SNAPSHOT_HEIGHTS {
        grow(&mut ahead);
        archive.append(&ahead.settled().effects.verdicts).unwrap();
    }
    let anchor = ahead.settled().header;
    let (mut laggard, size) = (Laggard::new(anchor.parent, Some(anchor)), anchor.verdict_count);
    assert_eq!(laggard.next(0), Some(Fetch::Verdicts { from: 0, size }));

    let (page, path) = (archive.page(0, 10, usize::MAX).unwrap(), archive.path(9, size).unwrap());
    let mut takes = |from, page: &[_], path: &[_]| {
        laggard.catch_up.check_verdicts(from, page, path, Frontier::default())
    };
    for index in 0..page.len() {
        let (mut changed, mut shortened) = (page.clone(), page.clone());
        changed[index].slashed.push(0);
        shortened.remove(index);
        assert!(!takes(PEER, &changed, &path) && !takes(PEER, &shortened, &path));
    }
    for path in [&[][..], &path[1..], &vec![HexBytes([0; 32]); 1000]] {
        assert!(!takes(PEER, &page, path));
    }
    assert!(!takes(PEER, &[], &path) && !takes(PEER + 1, &page, &path));
    assert!(takes(PEER, &page, &path));
    assert_eq!(laggard.next(10), Some(Fetch::Verdicts { from: 10, size }));
}

#[test]
fn a_snapshot_comes_in_whole_pieces_from_one_peer_and_must_match() {
    let bytes = vec![7; PIECE_BYTES + 5];
    let (first, last) = bytes.split_at(PIECE_BYTES);
    for (last, is_true) in [(last, true), (&[8; 5][..], false)] {
        let mut laggard = wanting_snapshot(&bytes);
        for (from, offset, piece) in [(2, 0, first), (PEER, usize::MAX, first), (PEER, 0, last)] {
            assert!(matches!(laggard.add(from, offset, piece, false), Piece::Useless));
        }
        assert!(matches!(laggard.add(PEER, 0, first, false), Piece::More(_)));
        let whole = laggard.add(PEER, PIECE_BYTES, last, true);
        assert_eq!(matches!(whole, Piece::Whole(whole) if whole == bytes), is_true);
    }
}

#[test]
fn a_snapshot_of_more_pieces_than_a_peer_serves_in_a_second_arrives_over_a_fast_link() {
    let bytes = vec![7; 16 << 20];
    let mut laggard = wanting_snapshot(&bytes);
    let (mut budget, mut asked) = (Budget::new(laggard.now), None);
    // The network takes a newer snapshot after 64 heights, and the fetching then starts again.
    let superseded = laggard.now + 30 * SECOND;
    while laggard.now < superseded {
        laggard.now += SECOND / 200;
        let fetch = asked.take().or_else(|| laggard.next(0));
        let Some(Fetch::Snapshot { offset, .. }) = fetch else { continue };
        if budget.allows(0, laggard.now) {
            let end = offset + PIECE_BYTES;
            match laggard.add(PEER, offset, &bytes[offset..end], end == bytes.len()) {
                Piece::More(fetch) => asked = Some(fetch),
                Piece::Whole(whole) => return assert!(whole == bytes),
                Piece::Useless => panic!("the piece at {offset} was refused"),
            }
        }
    }
    panic!("the snapshot never arrived");
}

#[test]
fn a_piece_is_asked_for_twice_before_its_peer_is_given_up() {
    let mut laggard = wanting_snapshot(b"true");
    laggard.add(PEER, 0, &vec![0; PIECE_BYTES], false);
    let offsets = [(); 2].map(|()| {
        laggard.now += SECOND * 3 / 2;
        let Some(Fetch::Snapshot { offset, .. }) = laggard.next(0) else { return None };
        Some(offset)
    });
    assert_eq!(offsets, [Some(PIECE_BYTES), Some(0)]);
}

#[test]
fn a_peer_that_trickles_a_false_snapshot_is_soon_dropped() {
    let (mut laggard, piece) = (wanting_snapshot(b"true"), vec![0; PIECE_BYTES]);
    let is_held = |seconds: &usize| {
        laggard.now += SECOND;
        laggard.add(PEER, seconds * PIECE_BYTES, &piece, false);
        laggard.next(0).is_none()
    };
    let seconds = (0..1000).take_while(is_held).count();
    assert!(seconds < 5, "it was held for {seconds} s");
}

#[test]
fn an_endless_snapshot_is_cut_off() {
    let (mut laggard, piece) = (wanting_snapshot(b"true"), vec![0; PIECE_BYTES]);
    let is_taken =
        |&offset: &usize| matches!(laggard.add(PEER, offset, &piece, false), Piece::More(_));
    assert!((0..1 << 30).step_by(PIECE_BYTES).take_while(is_taken).last() < Some(32 << 20));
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
