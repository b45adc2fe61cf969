//! Clients that are turned away. Shard 0's blocks are all rejected, so it has a free place every 5 s.

use crate::cluster::{Cluster, pass};
use lattice_ledger::{Admissibility, AlarmKind, Refusal};
use lattice_node::{Message, Tap};
use lattice_protocol::{Block, Entry, HexBytes, Rules, Secret, ValidatorId};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{task::JoinSet, time::Instant};

const CLIENTS: usize = 7;
const BLOCKS: u32 = 24;

/// Each client sends a block until it is logged, and then the next. It tries another node each time if it `hops`.
async fn longest_wait(slot_of: fn(u32) -> u32, hops: bool) -> Duration {
    let (cluster, made) = (Cluster::started(1), Arc::new(AtomicU32::new(0)));
    pass(5).await;
    let mut clients = JoinSet::new();
    for mut node in 0..CLIENTS {
        let nodes = [0, 1, 2, 3].map(|node| cluster.node(node).clone());
        let (network, made) = (*cluster.committee.id(), made.clone());
        clients.spawn(async move {
            let mut longest = Duration::ZERO;
            while let nth @ ..BLOCKS = made.fetch_add(1, Relaxed) {
                let (salt, result, start) = (HexBytes([0; 32]), HexBytes([0; 32]), Instant::now());
                let block = Block { shard: 0, slot: slot_of(nth), units: 1, salt, result };
                let entry = Entry::Block(Secret::test_producer(0, 0).sign(&network, block.into()));
                while !matches!(
                    nodes[node % 4].submit(entry).await,
                    Ok(Admissibility::Admissible | Admissibility::Repeat)
                ) {
                    node += usize::from(hops);
                    pass(1).await;
                }
                longest = longest.max(start.elapsed());
            }
            longest
        });
    }
    clients.join_all().await.into_iter().max().unwrap()
}

/// Its own turn and the other clients', and two that may pass it.
const LONGEST: Duration = Duration::from_secs(5 * (CLIENTS as u64 + 2));

#[tokio::test(start_paused = true)]
async fn blocks_whose_slots_are_far_apart_get_a_full_shards_places_in_turn() {
    let wait = longest_wait(|nth| 1500 * nth, false).await;
    assert!(wait <= LONGEST, "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn so_do_those_whose_slots_fall_and_whose_clients_go_from_node_to_node() {
    let wait = longest_wait(|nth| 1000 - nth, true).await;
    assert!(wait <= LONGEST, "{wait:?}");
}

/// No one answers on these shards' blocks, so they fill the lanes.
#[tokio::test(start_paused = true)]
async fn an_alarm_says_so_when_blocks_are_turned_away_from_full_lanes() {
    let cluster = Cluster::started_with_blocks_of(200, 300_000);
    pass(5).await;
    let (node, network) = (cluster.node(0), *cluster.committee.id());
    let submit = |shard, slot| {
        let block =
            Block { shard, slot, units: 1, salt: HexBytes([0; 32]), result: HexBytes([0; 32]) };
        let (node, block) = (node.clone(), Secret::test_producer(0, shard).sign(&network, block));
        async move { node.submit(Entry::Block(block.into())).await.unwrap() }
    };
    let alarms = || Vec::from_iter(node.settled().ledger.alarms().iter().map(|it| it.kind));
    let sure = (4..200).flat_map(|shard| [submit(shard, 0), submit(shard, 1)]);
    let admissions = JoinSet::from_iter(sure).join_all().await;
    assert!(admissions.iter().all(|&it| it == Admissibility::Admissible));
    pass(5).await;
    assert_eq!(alarms(), []);

    assert_eq!(submit(4, 2).await, Refusal::ShardBusy.into());
    pass(3).await;
    assert_eq!(alarms(), [AlarmKind::Overloaded]);
}

#[tokio::test(start_paused = true)]
async fn the_first_height_after_a_restart_of_all_takes_the_blocks_that_waited() {
    let mut cluster = Cluster::started(1);
    pass(5).await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.start(0, None);
    let (salt, result) = (HexBytes([0; 32]), HexBytes([0; 32]));
    let block = Block { shard: 0, slot: 1, units: 1, salt, result };
    cluster
        .node(0)
        .keep_in_line(Secret::test_producer(0, 0).sign(cluster.committee.id(), block.into()));
    pass(10).await;
    let mut heights = cluster.node(0).subscribe();
    let stopped_at = cluster.node(0).stats().view;
    (1..4).for_each(|node| cluster.start(node, None));
    loop {
        let applied = heights.recv().await.unwrap();
        if applied.header.view > stopped_at {
            break assert_eq!(applied.effects.logged, [block.reference()]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_is_answered_while_datagrams_keep_coming() {
    let cluster = Cluster::started(1);
    pass(5).await;
    let (salt, result) = (HexBytes([0; 32]), HexBytes([0; 32]));
    let block = Block { shard: 0, slot: 0, units: 1, salt, result };
    let entry =
        Entry::Block(Secret::test_producer(0, 0).sign(cluster.committee.id(), block.into()));
    assert_eq!(cluster.node(0).submit(entry).await.unwrap(), Admissibility::Admissible);
    cluster.flood(0, 500_000);
    assert_eq!(cluster.node(0).submit(entry).await.unwrap(), Admissibility::Repeat);
    assert!(*cluster.machines[0].unread.lock().unwrap() > 0, "it waited for the last of them");
}

/// Counts the blocks that its node offers to leaders.
struct Offers(Arc<AtomicU32>);

impl Tap for Offers {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let blocks = match &message {
            Message::Entries(entries) => entries.iter().filter_map(Entry::block).count(),
            Message::Waiting(blocks) => blocks.len(),
            _ => 0,
        };
        self.0.fetch_add((blocks * to.len()) as u32, Relaxed);
        vec![(to, message)]
    }
}

/// No one answers on these blocks, so the door soon shuts. Each client sends its block again a second
/// after it is turned away. Gives the blocks that are offered for each height.
async fn offers_of_a_backlog(blocks: u32) -> u32 {
    const NODES: u32 = 10;
    const SHARDS: u16 = 100;
    let rules = Rules { validators: 10, shards: 4 + SHARDS, ..Rules::default() };
    let mut cluster = Cluster::stopped(Rules { backers: 1, checkers: 1, ..rules });
    let offers = Arc::<AtomicU32>::default();
    (0..10).for_each(|node| cluster.start(node, Some(Box::new(Offers(offers.clone())))));
    pass(5).await;
    let producers = Vec::from_iter((4..4 + SHARDS).map(|it| Secret::test_producer(0, it)));
    let mut clients = JoinSet::new();
    for nth in 0..blocks {
        let (turn, slot) = (nth / NODES % u32::from(SHARDS), nth);
        let (salt, result) = (HexBytes([0; 32]), HexBytes([0; 32]));
        let block = Block { shard: 4 + turn as u16, slot, units: 1, salt, result };
        let block = producers[turn as usize].sign(cluster.committee.id(), block.into());
        let node = cluster.node((nth % NODES) as usize).clone();
        clients.spawn(async move {
            tokio::time::sleep(Duration::from_micros(500) * nth).await;
            while node.submit(Entry::Block(block)).await != Ok(Admissibility::Admissible) {
                pass(1).await;
            }
        });
    }
    pass(8).await;
    let height = cluster.height(0);
    offers.store(0, Relaxed);
    pass(8).await;
    offers.load(Relaxed) / (cluster.height(0) - height) as u32
}

#[tokio::test(start_paused = true)]
async fn a_backlog_four_times_as_long_costs_a_height_no_more() {
    let (short, long) = (offers_of_a_backlog(2000).await, offers_of_a_backlog(8000).await);
    assert!(long <= short + short / 4, "{short} and {long} blocks were offered for each height");
}
