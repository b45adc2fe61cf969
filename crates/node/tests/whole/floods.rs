//! Three of four go back to snapshots, and thousands of hosts send them forgeries as their hold ends.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_ordering::{Ballot, CertifiedBallot, Credence};
use lattice_protocol::{Digest, Finality, ValidatorId, VoteKind};
use std::{net::SocketAddr, time::Duration};
use tokio::time::Instant;

const HOSTS: u16 = 1000;

/// From a stranger in era 0. It answers the request for the token, as a node would.
async fn show(cluster: &Cluster, host: u16, lock: &CertifiedBallot) {
    let [high, low] = host.to_be_bytes();
    let source = SocketAddr::from(([10, 1, high, low], 1));
    let content = postcard::to_stdvec(&(3_u8, lock, [0_u8; 2])).unwrap();
    let sealed_with = |token: &[u8]| {
        let letter = [&[0xff; 2][..], &[0; 18], &token[..2], &content].concat();
        let seal = Digest::of(&[&[0, 5], &cluster.committee.id().0, token, &letter]);
        [&[0xff; 2], &seal.0[..8], &letter].concat()
    };
    if let Some(request) = cluster.ask_from(source, 0, sealed_with(&[0; 10])).await {
        cluster.ask_from(source, 0, sealed_with(&request[20..30])).await;
    }
}

/// Until then its peers answer, but their word does not let the node join.
struct JoinsAt(Instant);

impl Tap for JoinsAt {
    fn inbound(&mut self, _: ValidatorId, mut message: Message) -> Option<Message> {
        if let Message::Ordering(lattice_ordering::Message::Answer { credence, .. }) = &mut message
            && Instant::now() < self.0
        {
            *credence = Credence::Listening;
        }
        Some(message)
    }
}

/// Seconds from the start, until each node may join and until the flood.
#[derive(Clone, Copy, Debug)]
struct Times {
    joinings: [u64; 3],
    flood: u64,
}

const TIMES: [Times; 3] = [
    Times { joinings: [0; 3], flood: 29 },
    // The hold's time has passed by then.
    Times { joinings: [40; 3], flood: 39 },
    Times { joinings: [45, 10, 10], flood: 44 },
];

/// The witness writes once, after the forgers. Returns how many seconds later the others are ready.
async fn wait_after_a_flood(times: Times, has_witness: bool) -> Option<u64> {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    let snapshots = cluster.machines[..3].iter().map(|it| (it.disk.copy(), it.signing.copy()));
    let snapshots = Vec::from_iter(snapshots);
    cluster.produce(1).await;
    let Finality { header, parent_view, certificate } =
        cluster.node(3).settled().finality.clone().unwrap();
    let ballot = Ballot { kind: VoteKind::Finalize, ..Ballot::notarize(&header, parent_view) };
    let lock = CertifiedBallot { ballot, certificate };
    let forgery =
        CertifiedBallot { ballot: Ballot { view: ballot.view + 1, ..ballot }, ..lock.clone() };

    (0..4).for_each(|node| cluster.kill(node));
    for (node, (disk, signing)) in snapshots.into_iter().enumerate() {
        let machine = &mut cluster.machines[node];
        (machine.disk, machine.signing) = (disk.into(), signing.into());
        let joining = Instant::now() + Duration::from_secs(times.joinings[node]);
        cluster.start(node, Some(Box::new(JoinsAt(joining))));
    }
    pass(times.flood).await;
    for host in 1..=HOSTS {
        show(&cluster, host, &forgery).await;
    }
    if has_witness {
        show(&cluster, 0, &lock).await;
    }
    for second in 0..40 {
        if (0..3).any(|node| cluster.node(node).is_ready()) {
            return Some(second);
        }
        pass(1).await;
    }
    None
}

#[tokio::test(start_paused = true)]
async fn a_witness_without_a_key_or_an_address_stops_them_through_a_flood() {
    for times in TIMES {
        assert_eq!(wait_after_a_flood(times, true).await, None, "{times:?}");
    }
}

/// Their checks take under 8 s, and the node then listens for 3 s.
#[tokio::test(start_paused = true)]
async fn a_flood_alone_delays_the_end_of_a_hold_only_by_its_checks() {
    for times in TIMES {
        let waited = wait_after_a_flood(times, false).await;
        assert!(waited.is_some_and(|it| it <= 12), "{times:?}: {waited:?}");
    }
}
