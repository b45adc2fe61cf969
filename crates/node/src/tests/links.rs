//! Catching up over modelled links, in virtual time.

use super::{SECOND, catch_up::empty_archive, decoding::proved_verdict, empty_chain, grow};
use crate::{
    Fetch, Fetched, Item, Message, Piece,
    catch_up::{Arrival, CatchUp, Gap, MAX_SNAPSHOT_BYTES, PIECE_BYTES, Uploads},
    chain::{Chain, Lineage},
    timers::TICK,
};
use bytes::Bytes;
use lattice_ordering::{Batch, CertifiedBallot};
use lattice_protocol::{
    Digest, Evidence, Finding, Header, HexBytes, Role, Seats, ValidatorId, Verdict,
};
use lattice_store::{Archive, Lack};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};
use tokio::time::Instant;

/// Peers have taken two more snapshots by then, and have dropped this one.
const SUPERSEDED_AFTER: Duration = Duration::from_secs(10);
const PROPOSALS_APART: Duration = Duration::from_millis(250);
const DATAGRAM_OVERHEAD: usize = 60;

/// The laggard's link. What comes to it waits in a queue, and is dropped if that is full.
#[derive(Clone, Copy, Debug)]
struct Link {
    kbit_s: f64,
    round_trip_ms: u64,
    jitter_ms: u64,
    queue_ms: u64,
    /// The share of the line that proposals take.
    log_share: f64,
    /// What busy hosts add to each way, so many milliseconds after the start.
    lag_ms: fn(u64) -> u64,
    /// Each way.
    loss: f64,
}

const fn link(kbit_s: f64, round_trip_ms: u64) -> Link {
    Link {
        kbit_s,
        round_trip_ms,
        jitter_ms: 0,
        queue_ms: 200,
        log_share: 0.0,
        lag_ms: |_| 0,
        loss: 0.0,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Peer {
    Honest,
    Dead,
    Empty,
    /// Sends the longest false snapshot, at full speed or a piece now and then.
    Lying {
        trickles: bool,
    },
}

enum Event {
    Tick,
    Wake,
    Proposal,
    Request(ValidatorId, Fetch),
    Answer(ValidatorId, Fetched),
}

struct Network {
    chain: Chain,
    archive: Archive,
    snapshot: Bytes,
    gap: Gap,
    goal: CertifiedBallot,
    bytes: usize,
}

struct Outcome {
    seconds: f64,
    bytes_sent: usize,
    /// The share of proposals that did not fit the queue.
    proposals_cut: f64,
    /// The share of them at which the node would have left leading to others.
    declined: f64,
}

impl Network {
    /// Of the verdicts, every `dispute_every`th has 900 reports.
    fn with_history(verdicts: u64, dispute_every: u64, snapshot_bytes: usize) -> Self {
        let ((model, _, goal), archive, mut bytes) = (proved_verdict(), empty_archive(), 0);
        let report = Evidence {
            validator: 0,
            role: Role::Escalation,
            finding: Finding::Valid,
            estimate_us: 1,
            time_us: 1,
            ratio_ppm: 1,
            probe_ns: 1,
            signature: HexBytes([0; 64]),
        };
        for sequence in 0..verdicts {
            let reports = vec![report; if (sequence + 1) % dispute_every == 0 { 900 } else { 0 }];
            let verdict = Verdict { sequence, slot: sequence as u32, reports, ..model.clone() };
            bytes += postcard::to_stdvec(&verdict).unwrap().len();
            archive.append(&[verdict]).unwrap();
        }
        let snapshot = Bytes::from(vec![7; snapshot_bytes]);
        let (verdict_root, digest) = (archive.frontier().root(), Digest::of(&[&snapshot]));
        let anchor = Header {
            height: 64,
            snapshot: digest,
            verdict_count: verdicts,
            verdict_root,
            ..Header::default()
        };
        let gap = Gap { missing: anchor.parent, anchor: Some(anchor) };
        Self { chain: empty_chain(), archive, snapshot, gap, goal, bytes: bytes + snapshot_bytes }
    }

    fn with_batch() -> Self {
        let mut network = Self::with_history(0, 1, 0);
        network.gap = Gap { missing: grow(&mut network.chain).header.digest(), anchor: None };
        network
    }

    /// Full ones, as failed terms leave them. The laggard lacks all.
    fn with_batches(count: u64) -> Self {
        Self::with_history(0, 1, 0).and_batches(empty_chain().settled().digest, 1..=count)
    }

    fn and_batches(self, mut parent: Digest, heights: RangeInclusive<u64>) -> Self {
        let (mut network, body) = (self, Bytes::from(vec![7; 250_000]));
        let snapshot = Digest::of(&[&network.snapshot]);
        for height in heights {
            let (view, digest) = (height, Digest::of(&[&body]));
            let header =
                Header { height, view, parent, body: digest, snapshot, ..Header::default() };
            network.chain.hold(Batch { header, body: body.clone() }, Instant::now());
            (parent, network.bytes) = (header.digest(), network.bytes + body.len());
        }
        Self { gap: Gap { missing: parent, anchor: None }, ..network }
    }

    /// Runs until the snapshot and then the history have arrived, or the batches.
    fn catch_up(&self, link: Link, peers: &[Peer], seed: u8) -> Outcome {
        let (start, mut rng) = (Instant::now(), StdRng::from_seed([seed; 32]));
        let me = peers.len() as ValidatorId;
        let (mut laggard, mut behind) =
            (CatchUp::new(me, &Seats::full(me + 1), [seed; 32], start), empty_chain());
        let mut uploads: Vec<_> = peers.iter().map(|_| Uploads::new(start)).collect();
        let false_snapshot = peers.iter().any(|peer| matches!(peer, Peer::Lying { .. }));
        let false_snapshot = Bytes::from(vec![8; MAX_SNAPSHOT_BYTES * usize::from(false_snapshot)]);
        let mut events =
            BTreeMap::from([((start, 0), Event::Tick), ((start, -2), Event::Proposal)]);
        let (mut proposals, mut cut, mut declined) = (0, 0, 0);
        let (mut order, mut held, mut free_at, mut bytes_sent) = (1.., 0, start, 0);
        let (mut first_asked, mut wake, mut gap) = (None, None::<Instant>, Some(self.gap));
        loop {
            let ((now, _), event) = events.pop_first().unwrap();
            assert!(now - start < 3000 * SECOND, "it never caught up over {link:?}");
            let mut send = |at: Instant, event, rng: &mut StdRng| {
                let lag_ms = (link.lag_ms)((now - start).as_millis() as u64);
                let way_ms = link.round_trip_ms / 2 + lag_ms + rng.random_range(0..=link.jitter_ms);
                if !rng.random_bool(link.loss) {
                    events
                        .insert((at + Duration::from_millis(way_ms), order.next().unwrap()), event);
                }
            };
            let is_tick = matches!(event, Event::Tick);
            match event {
                Event::Tick | Event::Wake => {}
                Event::Proposal => {
                    let full = free_at.max(now + Duration::from_millis(link.queue_ms));
                    let end = free_at.max(now) + PROPOSALS_APART.mul_f64(link.log_share);
                    (free_at, proposals, cut) =
                        (end.min(full), proposals + 1, cut + u32::from(end > full));
                    declined += u32::from(laggard.does_history_fill_a_thin_line(now));
                    events.insert((now + PROPOSALS_APART, -2), Event::Proposal);
                    continue;
                }
                Event::Request(peer, fetch) => {
                    let kind = peers[usize::from(peer)];
                    let encode = |item: &Item| match (kind, item) {
                        (Peer::Empty, _) => None,
                        (Peer::Lying { .. }, Item::Snapshot { .. }) => Some(false_snapshot.clone()),
                        (_, Item::Snapshot { .. }) => {
                            let is_kept = now - *first_asked.get_or_insert(now) < SUPERSEDED_AFTER;
                            (is_kept || !false_snapshot.is_empty()).then(|| self.snapshot.clone())
                        }
                        _ => item.encode(&self.chain, &self.archive),
                    };
                    for answer in uploads[usize::from(peer)].answer(me.into(), fetch, encode, now) {
                        let is_withheld =
                            kind == Peer::Lying { trickles: true } && rng.random_bool(0.8);
                        if kind == Peer::Dead || is_withheld {
                            continue;
                        }
                        let size =
                            Message::Fetched(answer.clone()).encode().len() + DATAGRAM_OVERHEAD;
                        bytes_sent += size;
                        if free_at.duration_since(now) <= Duration::from_millis(link.queue_ms) {
                            free_at = free_at.max(now)
                                + SECOND.mul_f64(size as f64 / 125.0 / link.kbit_s);
                            send(free_at, Event::Answer(peer, answer), &mut rng);
                        }
                    }
                    continue;
                }
                Event::Answer(peer, answer) => match laggard.receive(peer.into(), answer, now) {
                    Some(Arrival::Batches(batches)) => {
                        batches.into_iter().for_each(|batch| _ = behind.hold(batch, now));
                        gap = match behind.lineage(self.gap.missing) {
                            Lineage::Broken { missing, anchor } => Some(Gap { missing, anchor }),
                            _ => None,
                        };
                    }
                    Some(Arrival::Snapshot(_)) => {
                        assert_eq!(held, 0, "the history held up the state");
                        gap = None;
                    }
                    _ => {
                        for page in laggard.history().take_pages() {
                            assert_eq!(page.before, self.archive.frontier_at(held).unwrap());
                            held += page.verdicts.len() as u64;
                        }
                    }
                },
            }
            let (tree_size, root) = (self.archive.len(), self.archive.frontier().root());
            if gap.is_none() && held == tree_size {
                let [proposals_cut, declined] =
                    [cut, declined].map(|count| f64::from(count) / f64::from(proposals));
                return Outcome {
                    seconds: (now - start).as_secs_f64(),
                    bytes_sent,
                    proposals_cut,
                    declined,
                };
            }
            laggard.set_goal(Some(self.goal.clone()));
            laggard.plan(gap, &behind, 0, now);
            if laggard.take_early_snapshot().is_some() {
                gap = None;
            }
            let hole = Lack { sequences: held..tree_size, tree_size, root };
            laggard.plan_history(gap.is_none().then_some(hole), now);
            for (peer, fetch) in laggard.requests(None, now) {
                send(now, Event::Request(peer.seat().unwrap(), fetch), &mut rng);
            }
            wake.and_then(|at| events.remove(&(at, -1)));
            wake = laggard.next_request(now);
            events.extend(wake.map(|at| ((at, -1), Event::Wake)));
            if is_tick {
                events.insert((now + TICK, 0), Event::Tick);
            }
        }
    }

    /// Twice the time that the bytes need, and a few seconds and round trips.
    fn assert_prompt(&self, link: Link, peers: &[Peer], seeds: u8, spare_s: f64) {
        let usable = (1.0 - link.loss) * 125.0 * link.kbit_s;
        let round_trip_s = (link.round_trip_ms + link.jitter_ms) as f64 / 1e3;
        let limit_s = 2.0 * self.bytes as f64 / usable + spare_s + 12.0 * round_trip_s;
        for seed in 0..seeds {
            let Outcome { seconds, bytes_sent, .. } = self.catch_up(link, peers, seed);
            let sent = bytes_sent as f64 * (1.0 - link.loss) / self.bytes as f64;
            println!("{link:?}, {} B: {seconds:.1} of {limit_s:.1} s, sent {sent:.2}", self.bytes);
            assert!(seconds <= limit_s, "{link:?}, seed {seed}: {seconds} s, not {limit_s}");
            // Where the queue holds only two or three pieces, trying another peer overflows it.
            let most_sent = if link.kbit_s < 256.0 { 3.0 } else { 1.6 };
            assert!(sent < most_sent, "{link:?}, seed {seed}: {sent} times the size was sent");
        }
    }
}

const HONEST: [Peer; 6] = [Peer::Honest; 6];

#[test]
fn a_history_arrives_promptly_over_thin_fast_long_and_lossy_links() {
    let links = [
        link(128.0, 40),
        link(512.0, 40),
        link(2000.0, 40),
        link(1e6, 2),
        link(1e6, 200),
        link(512.0, 1000),
        link(1e4, 4000),
        Link { jitter_ms: 150, ..link(2000.0, 100) },
        Link { loss: 0.05, ..link(1e4, 100) },
        Link { loss: 0.3, ..link(512.0, 40) },
    ];
    for network in
        [Network::with_history(12_000, u64::MAX, 30_000), Network::with_history(300, 20, 30_000)]
    {
        links.into_iter().for_each(|link| network.assert_prompt(link, &HONEST, 6, 4.0));
    }
}

#[test]
fn a_line_with_a_short_queue_is_asked_for_little_more_than_it_carries() {
    let network = Network::with_history(1500, 20, 30_000);
    for (kbit_s, queue_ms) in [(1000.0, 40), (5000.0, 20), (5000.0, 40), (15_000.0, 20)] {
        for round_trip_ms in [2, 100] {
            network.assert_prompt(
                Link { queue_ms, ..link(kbit_s, round_trip_ms) },
                &HONEST,
                2,
                4.0,
            );
        }
    }
}

#[test]
fn history_takes_only_the_room_that_proposals_leave() {
    let network = Network::with_history(15_000, u64::MAX, 40_000);
    for (kbit_s, queue_ms) in [(470.0, 1000), (800.0, 600)] {
        for (log_share, round_trip_ms) in [(0.7, 2), (0.8, 2), (0.7, 100), (0.8, 100)] {
            let line = Link { queue_ms, log_share, ..link(kbit_s, round_trip_ms) };
            let Outcome { seconds, proposals_cut, .. } = network.catch_up(line, &HONEST, 0);
            let least_s = network.bytes as f64 / (125.0 * kbit_s * (1.0 - log_share));
            println!(
                "{kbit_s}, {log_share}: {seconds:.0} of {least_s:.0} s, {proposals_cut:.2} cut"
            );
            assert!(proposals_cut < 0.1 && seconds < 2.0 * least_s);
        }
    }
}

#[test]
fn a_node_declines_to_lead_while_history_fills_its_line_and_only_if_that_is_thin() {
    let network = Network::with_history(15_000, u64::MAX, 40_000);
    let declined = |kbit_s, log_share| {
        let line = Link { queue_ms: 1000, log_share, ..link(kbit_s, 2) };
        network.catch_up(line, &HONEST, 0).declined
    };
    assert!(declined(470.0, 0.7) > 0.9, "{}", declined(470.0, 0.7));
    assert_eq!(declined(10_000.0, 0.1), 0.0);
}

#[test]
fn a_delay_that_the_fetch_has_not_caused_does_not_bring_it_to_a_crawl() {
    let network = Network::with_batches(15);
    let lags: [fn(u64) -> u64; 4] = [
        |ms| if ms < 150 { 0 } else { 100 },
        |ms| if ms < 150 { 0 } else { 700 },
        |ms| (ms / 4).min(400),
        |ms| [0, 300, 100, 450, 200, 350, 50][(ms / 400 % 7) as usize],
    ];
    for lag_ms in lags {
        let mean_lag_ms = (0..60_000).map(lag_ms).sum::<u64>() / 60_000;
        // Each batch takes two round trips, however fast the line is.
        let least_s = 15.0 * 2.0 * (100 + 2 * mean_lag_ms) as f64 / 1e3;
        let seconds = network.catch_up(Link { lag_ms, ..link(1e5, 100) }, &HONEST, 0).seconds;
        println!("{mean_lag_ms} ms more each way: {seconds:.1} s, and at least {least_s:.1}");
        assert!(seconds < least_s + 15.0);
    }
}

#[test]
fn many_full_batches_come_from_several_peers_at_once() {
    let network = Network::with_batches(63);
    // A peer's loop checks a batch for a quarter of its time.
    let busy = |ms: u64| 90u64.saturating_sub(ms % 660 / 2);
    let lossy = Link { queue_ms: 20, loss: 0.001, lag_ms: busy, ..link(1e5, 150) };
    for link in [link(1e5, 20), link(1e5, 280), lossy] {
        let seconds = network.catch_up(link, &[Peer::Honest; 20], 0).seconds;
        assert!(seconds < 6.0, "{link:?}: {seconds} s");
    }
    for link in [Link { queue_ms: 20, ..link(2e4, 100) }, link(2000.0, 40), link(512.0, 40)] {
        network.assert_prompt(link, &[Peer::Honest; 20], 1, 0.0);
    }
}

#[test]
fn a_snapshot_comes_beside_the_batches_above_it() {
    for link in [link(1e5, 150), link(1e5, 280)] {
        let [without, with] = [1, 3 << 20].map(|snapshot_bytes| {
            let network = Network::with_history(0, 1, snapshot_bytes);
            let network = network.and_batches(Digest::default(), 64..=104);
            network.catch_up(link, &[Peer::Honest; 20], 0).seconds
        });
        assert!(with < without + 0.6, "{link:?}: {without} s for the batches, {with} s with it");
    }
}

#[test]
fn a_third_that_is_dead_or_empty_holds_up_many_batches_only_briefly() {
    let network = Network::with_batches(63);
    for (seed, faulty) in (0..6).zip([Peer::Dead, Peer::Empty].into_iter().cycle()) {
        let peers = [Peer::Honest, Peer::Honest, faulty].repeat(10);
        let seconds = network.catch_up(link(1e5, 150), &peers, seed).seconds;
        assert!(seconds < 6.0, "seed {seed}: {seconds} s");
    }
}

#[test]
fn a_long_history_comes_from_several_peers_at_once() {
    Network::with_history(7000, 10, 1000).assert_prompt(link(1e5, 20), &HONEST, 2, 4.0);
}

#[test]
fn the_largest_snapshot_arrives_though_peers_take_newer_ones_meanwhile() {
    let network = Network::with_history(0, 1, MAX_SNAPSHOT_BYTES);
    for link in [link(512.0, 40), link(2e4, 2), link(1e4, 600), Link { loss: 0.1, ..link(5e3, 80) }]
    {
        network.assert_prompt(link, &HONEST, 1, 4.0);
    }
}

#[test]
fn liars_with_endless_false_snapshots_cost_only_seconds() {
    let network = Network::with_history(0, 1, 300_000);
    for trickles in [false, true] {
        let (honest, liar) = (Peer::Honest, Peer::Lying { trickles });
        for seed in 0..12 {
            let peers = [honest, liar, honest, honest, liar, honest];
            let seconds = network.catch_up(link(2000.0, 40), &peers, seed).seconds;
            assert!(seconds < 30.0, "seed {seed}, trickles {trickles}: {seconds} s");
        }
    }
}

#[test]
fn a_snapshot_that_is_longer_than_allowed_is_refused_at_its_first_piece() {
    let (network, now) = (Network::with_history(0, 1, 1), Instant::now());
    let most = MAX_SNAPSHOT_BYTES.div_ceil(PIECE_BYTES) as u16;
    for (count, is_taken) in [(most, true), (most + 1, false)] {
        let mut laggard = CatchUp::new(1, &Seats::full(2), [0; 32], now);
        laggard.set_goal(Some(network.goal.clone()));
        laggard.plan(Some(network.gap), &empty_chain(), 0, now);
        let (peer, Fetch { transfer, stamp, .. }) = laggard.requests(None, now).remove(0);
        let piece = Some(Piece { index: 0, count, bytes: vec![0; PIECE_BYTES].into() });
        laggard.receive(peer, Fetched { transfer, stamp, piece }, now);
        let next = laggard.requests(None, now + TICK);
        assert_eq!(next.iter().any(|(_, fetch)| fetch.transfer == transfer), is_taken);
    }
}

#[test]
fn the_one_peer_that_holds_a_batch_is_found() {
    let network = Network::with_batch();
    for (count, others) in
        [(3, Peer::Dead), (3, Peer::Empty), (899, Peer::Dead), (899, Peer::Empty)]
    {
        let mut peers = vec![others; count];
        peers[1] = Peer::Honest;
        for (seed, round_trip_ms) in (0..9).zip([2, 500, 5000].into_iter().cycle()) {
            let seconds = network.catch_up(link(1e5, round_trip_ms), &peers, seed).seconds;
            let limit_s = if count == 3 { 1.0 } else { 7.0 + 3e-3 * round_trip_ms as f64 };
            assert!(
                seconds < limit_s + 2e-3 * round_trip_ms as f64,
                "{count} peers, {round_trip_ms} ms: {seconds} s"
            );
        }
    }
}
