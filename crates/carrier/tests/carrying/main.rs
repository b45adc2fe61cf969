//! Whole carriers on real links, in virtual time. `--nocapture` prints the figures.

mod network;
mod turns;

use bytes::Bytes;
use futures::future::join_all;
use lattice_carrier::{
    Folder, Key, Later, MOST_STOCK_BYTES, Message, Miss, PART_BYTES, Part, Purpose, Reason, Tamper,
};
use lattice_link::{
    Bulk,
    timers::{ms, secs},
};
use lattice_protocol::{Content, ValidatorId};
use network::{Network, SHORT_OF_LINES};
use std::{future::ready, io, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const MB: usize = 1_000_000;

fn p99(sorted: &[Duration]) -> Duration {
    sorted[sorted.len() * 99 / 100]
}

/// Of the parts that all carriers have sent, without the link's headers and repairs.
fn bytes_served(network: &Network) -> usize {
    network.carriers.iter().map(|it| it.figures().bytes_sent as usize).sum()
}

fn longest(waits: Vec<Duration>) -> Duration {
    waits.into_iter().max().unwrap()
}

/// It answers as if it had every part, with garbage if its number is even, and otherwise not at all.
fn liar(me: ValidatorId) -> Tamper {
    Box::new(move |to, message| {
        let (key, parts) = match message {
            Message::Lack { key, parts, .. } => (key, parts),
            Message::Part { key, part, .. } => (key, vec![part.index]),
            message => return vec![(to, message)],
        };
        let garbage = |index| {
            let part = Part { index, path: Vec::new(), bytes: vec![0; PART_BYTES].into() };
            (to, Message::Part { key, part, reason: Reason::Asked, holder: Some(me) })
        };
        parts.into_iter().filter(|_| me.is_multiple_of(2)).map(garbage).collect()
    })
}

fn forge(network: &Network, from: usize, to: ValidatorId, message: &Message) {
    let bulk = Bulk::new(&postcard::to_stdvec(message).unwrap());
    network.wires().ports[from].forged.push((to, bulk));
}

/// Until the links have measured their round trips and uplinks, which they do once data moves.
async fn warm_up(network: &Network) {
    let (all, (key, bytes)) = (network.carriers.len(), network.block(0, PART_BYTES));
    let part = Part { index: 0, path: Vec::new(), bytes };
    let part = Message::Part { key, part, reason: Reason::Asked, holder: None };
    for from in 0..all {
        (0..all).for_each(|to| forge(network, from, to as ValidatorId, &Message::Have(key)));
        forge(network, from, ((from + 1) % all) as ValidatorId, &part);
    }
    sleep(secs(20)).await;
    network.bytes_sent();
    network.wires().overflows = 0;
}

#[tokio::test(start_paused = true)]
async fn a_megabyte_takes_one_round_trip_and_no_uplink_carries_twice_the_mean() {
    let network = Network::honest(150);
    (0..5).for_each(|nth| network.wires().ports[nth * 31].is_down = true);
    warm_up(&network).await;
    let waits = network.traffic(60, ms(50), MB, 35).await;
    let sent = network.bytes_sent();
    let (all, most) = (sent.iter().sum::<usize>() as f64, *sent.iter().max().unwrap() as f64);
    let (copies, skew) = (all / (60 * MB) as f64, most / (all / 145.0));
    let (median, overflows) = (waits[waits.len() / 2], network.wires().overflows);
    println!(
        "{median:?}, p99 {:?}, {copies:.1} copies, {skew:.2}, {overflows} overflows",
        p99(&waits)
    );
    assert!(p99(&waits) < ms(400) && skew < 2.0 && copies < 46.0);
}

#[tokio::test(start_paused = true)]
async fn one_honest_holder_feeds_a_dispute_beside_lying_backers() {
    let network = Network::new(150, |me| (me < 10).then(|| liar(me)), |_, folder| folder);
    warm_up(&network).await;
    let block = network.block(0, 5 * MB);
    network.give(10, &block);
    network.log(block.0, Some((0..=10).collect()));
    let wait = longest(network.fetch(11..150, &block, Purpose::Run).await);
    let sent = network.bytes_sent();
    let (copies, holders) = (sent.iter().sum::<usize>() / (5 * MB), sent[10] / (5 * MB));
    println!("{wait:?}, {copies} copies, {holders} by the holder");
    assert!(wait < secs(3) && copies < 300);
}

#[tokio::test(start_paused = true)]
async fn a_lying_third_costs_only_time() {
    let network = Network::new(40, |me| (me % 3 == 1).then(|| liar(me)), |_, folder| folder);
    for length in [1, MB, 8 << 20] {
        let block = network.block(0, length);
        network.submit(0, &block);
        network.log(block.0, Some((1..40).step_by(3).collect()));
        let wait = longest(network.fetch((2..40).step_by(3), &block, Purpose::Run).await);
        println!("{length}: {wait:?}");
        assert!(wait < secs(5));
    }
    assert!(network.carriers[2].figures().bad_messages > 0);
}

#[tokio::test(start_paused = true)]
async fn bytes_come_over_lossy_and_thin_lines() {
    for (loss, mbit_s, limit_s) in [(0.05, 500.0, 5), (0.3, 500.0, 30), (0.001, 4.0, 30)] {
        let network = Network::honest(7);
        (network.wires().loss, network.wires().mbit_s) = (loss, mbit_s);
        let wait = longest(network.traffic(5, secs(6), MB, 4).await);
        let copies = network.bytes_sent().iter().sum::<usize>() / (5 * MB);
        println!("{loss} lost, {mbit_s} Mbit/s: {wait:?}, {copies} copies");
        assert!(wait < secs(limit_s));
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_the_log_does_not_name_is_found() {
    let network = Network::honest(150);
    for purpose in [Purpose::Run, Purpose::Client] {
        let block = network.block(0, MB);
        network.give(77, &block);
        network.log(block.0, (purpose == Purpose::Run).then(Vec::new));
        let wait = longest(network.fetch(0..5, &block, purpose).await);
        println!("{purpose:?}: {wait:?}");
        assert!(wait < secs(5));
        assert_eq!(network.folders[0].has(&block.0), purpose == Purpose::Run);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_gets_many_closed_blocks_a_second_that_its_node_lacks() {
    let network = Network::honest(100);
    let blocks = Vec::from_iter((0..300).map(|_| network.block(0, 2000)));
    for (nth, block) in (0..).zip(&blocks) {
        (0..35).for_each(|holder| network.give(1 + (nth * 13 + holder * 7) % 99, block));
    }
    let fetches = blocks.iter().map(|block| network.fetch([0], block, Purpose::Client));
    let wait = longest(join_all(fetches).await.concat());
    println!("{wait:?}");
    assert!(wait < secs(5), "{wait:?}");
}

/// Each has a door of its own, and ten runners. Returns the longest wait.
async fn log_and_run(network: &Network, blocks: &[(Key, Bytes)]) -> Duration {
    blocks.iter().for_each(|(key, _)| network.log(*key, Some(Vec::new())));
    let runs = blocks.iter().map(|block| network.fetch(140..150, block, Purpose::Run));
    longest(join_all(runs).await.concat())
}

#[tokio::test(start_paused = true)]
async fn blocks_that_are_logged_long_after_their_bytes_came_need_no_search() {
    let network = Network::honest(150);
    let blocks = Vec::from_iter((0..100).map(|shard| network.block(shard, 10_000)));
    (0..).zip(&blocks).for_each(|(door, block)| network.submit(door, block));
    sleep(secs(45)).await;
    let wait = log_and_run(&network, &blocks).await;
    assert!(wait < ms(1500), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_whose_doors_have_restarted() {
    let block = |shard: u16| {
        let bytes = Bytes::from(vec![shard as u8; 10_000]);
        (Key { shard, content: Content::of(&bytes).unwrap() }, bytes)
    };
    let disk = |me, folder: Arc<dyn Folder>| {
        let (key, bytes) = block(me);
        drop(folder.write(key, bytes));
        folder
    };
    let network = Network::new(150, |_| None, disk);
    sleep(secs(45)).await;
    let wait = log_and_run(&network, &Vec::from_iter((0..100).map(block))).await;
    assert!(wait < ms(1500), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_whose_files_were_given_up_and_came_back() {
    let network = Network::honest(150);
    let blocks = Vec::from_iter((0..100).map(|shard| network.block(shard, 10_000)));
    (0..).zip(&blocks).for_each(|(door, block)| network.submit(door, block));
    network.folders.iter().for_each(|folder| folder.copies().clear());
    sleep(secs(45)).await;
    network.log(network.block(0, 1).0, Some(Vec::new()));
    sleep(secs(1)).await;
    // A repeat without the bytes does that.
    (0..).zip(&blocks).for_each(|(door, block)| network.give(door, block));
    let wait = log_and_run(&network, &blocks).await;
    assert!(wait < ms(1500), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn a_block_that_has_waited_at_many_doors_is_spread_by_one() {
    let network = Network::honest(40);
    let block = network.block(0, MB);
    (0..10).for_each(|door| network.submit(door, &block));
    sleep(secs(45)).await;
    let before = bytes_served(&network);
    network.log(block.0, Some(Vec::new()));
    sleep(secs(5)).await;
    network.submit(10, &block);
    sleep(secs(5)).await;
    let copies = (bytes_served(&network) - before) as f64 / MB as f64;
    assert!((2.0..=4.0).contains(&copies), "{copies}");
    assert!(longest(network.fetch(20..30, &block, Purpose::Run).await) < secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_block_that_must_wait_for_the_lines_takes_none_of_them_meanwhile() {
    let network = Network::honest(20);
    network.log(network.block(0, 1).0, Some(Vec::new()));
    sleep(secs(1)).await;
    let block = network.block(SHORT_OF_LINES, MB);
    (0..5).for_each(|door| network.submit(door, &block));
    sleep(secs(5)).await;
    assert_eq!(bytes_served(&network), 0);
    network.log(block.0, Some(Vec::new()));
    assert!(longest(network.fetch(10..20, &block, Purpose::Run).await) < secs(2));
}

#[tokio::test(start_paused = true)]
async fn a_thin_line_among_wide_ones_draws_each_part_about_once() {
    for (length, count) in [(20_000, 20), (270_000, 4)] {
        let network = Network::honest(7);
        network.wires().ports[0].mbit_s = Some(0.512);
        warm_up(&network).await;
        let blocks = Vec::from_iter((0..count).map(|_| network.block(0, length)));
        blocks.iter().for_each(|block| (1..5).for_each(|holder| network.give(holder, block)));
        let fetches = blocks.iter().map(|block| network.fetch([0], block, Purpose::Client));
        let wait = longest(join_all(fetches).await.concat());
        let copies = bytes_served(&network) as f64 / (count * length) as f64;
        println!("{length}: {wait:?}, {copies:.2} copies");
        assert!(copies < 2.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_is_served_to_no_one_and_a_lane_s_fetch_replaces_it() {
    let network = Network::honest(7);
    let block = network.block(0, MB);
    network.give(1, &(block.0, vec![0; MB].into()));
    assert!(timeout(secs(5), network.carriers[0].fetch(block.0, Purpose::Client)).await.is_err());
    network.give(2, &block);
    network.fetch([0, 1], &block, Purpose::Client).await;
    network.fetch([0, 1], &block, Purpose::Run).await;
    assert!(network.folders[1].copies()[&block.0] == block.1);
    assert_eq!(network.carriers[0].figures().bad_messages, 0);
}

#[tokio::test(start_paused = true)]
async fn an_owed_file_is_fetched_for_as_long_as_parts_come_and_keeps_them_through_a_stall() {
    let network = Network::honest(4);
    network.wires().ports[0].mbit_s = Some(1.0);
    warm_up(&network).await;
    let (block, began) = (network.block(0, 8 * MB), Instant::now());
    network.give(1, &block);
    let outage = async {
        sleep(secs(45)).await;
        network.wires().ports[1].is_down = true;
    };
    let (missed, ()) = tokio::join!(network.carriers[0].restock(block.0), outage);
    assert!(missed == Err(Miss::Stalled) && began.elapsed() > secs(45));
    let received = || network.carriers[0].figures().bytes_received as usize;
    let kept = received();
    sleep(secs(60)).await;
    network.wires().ports[1].is_down = false;
    sleep(secs(20)).await;
    assert!(network.carriers[0].restock(block.0).await == Ok(block.1));
    assert!(received() < 8 * MB + kept / 2, "{kept} of {}", received());
}

#[tokio::test(start_paused = true)]
async fn an_owed_file_is_missed_only_once_all_were_asked_and_says_who_lacks_it() {
    let network = Network::honest(150);
    let (rare, lost) = (network.block(0, 1000), network.block(0, 1000).0);
    network.give(77, &rare);
    let restock =
        |key| join_all((0..10).map(|node| network.carriers[node].restock(key)).collect::<Vec<_>>());
    assert!(restock(rare.0).await.iter().all(|it| *it == Ok(rare.1.clone())));
    for (down, miss) in [(0, Miss::LackedByAll), (50, Miss::LackedByAQuorum), (51, Miss::Stalled)] {
        (150 - down..150).for_each(|node| network.wires().ports[node].is_down = true);
        network.wires().loss = 0.0;
        assert_eq!(network.carriers[0].restock(lost).await, Err(miss));
    }
}

#[tokio::test(start_paused = true)]
async fn the_porter_holds_an_upload_s_room_until_it_has_its_own_copy() {
    let network = Network::honest(4);
    let (key, upload) = network.block(0, MB);
    network.carriers[0].spread(key, upload.clone());
    assert!(!upload.is_unique());
    sleep(ms(1)).await;
    assert!(upload.is_unique() && network.carriers[0].figures().bytes_in_memory >= MB as u64);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_withholds_its_data_costs_little_and_delays_only_itself() {
    let network = Network::honest(20);
    warm_up(&network).await;
    let withheld = Vec::from_iter((0..100).map(|_| network.block(99, MB)));
    let mut fetches = Vec::new();
    for (key, _) in &withheld {
        network.log(*key, Some(Vec::new()));
        fetches.extend(network.carriers.iter().map(|it| it.fetch(*key, Purpose::Run)));
    }
    let wait = longest(network.traffic(20, ms(100), MB, 5).await);
    sleep(secs(10)).await;
    network.bytes_sent();
    sleep(secs(10)).await;
    let kbit_s = network.bytes_sent().into_iter().max().unwrap() * 8 / 10_000;
    let hidden = network.block(0, MB);
    network.give(19, &hidden);
    network.log(hidden.0, Some(Vec::new()));
    let sought = longest(network.fetch([1], &hidden, Purpose::Run).await);
    let for_client = longest(network.fetch([2], &hidden, Purpose::Client).await);
    assert!(sought < secs(3) && for_client < secs(3), "{sought:?} {for_client:?}");
    network.submit(0, &withheld[50]);
    let late = longest(network.fetch(0..20, &withheld[50], Purpose::Run).await);
    println!("others wait {wait:?}; {kbit_s} kbit/s; {late:?} once it comes");
    assert!(wait < secs(1) && kbit_s < 2000 && late < secs(2));

    drop(fetches);
    sleep(secs(40)).await;
    network.bytes_sent();
    sleep(secs(10)).await;
    assert_eq!(network.bytes_sent().iter().sum::<usize>(), 0);
}

#[tokio::test(start_paused = true)]
async fn peers_that_ask_without_end_get_a_few_copies_and_delay_no_one() {
    let network = Network::honest(20);
    warm_up(&network).await;
    let (open, closed) = (network.block(0, MB), network.block(0, MB));
    network.log(open.0, Some(vec![0]));
    [&open, &closed].into_iter().for_each(|block| network.give(0, block));
    let pester = async {
        for _ in 0..500 {
            for (from, key) in (14..20).flat_map(|from| [(from, open.0), (from, closed.0)]) {
                let ask = Message::Ask { key, parts: (0..16).collect(), waits: true };
                (0..5).for_each(|_| forge(&network, from, 0, &ask));
            }
            sleep(ms(10)).await;
        }
    };
    let honest = async {
        sleep(secs(2)).await;
        longest(network.fetch(1..5, &open, Purpose::Run).await)
    };
    let ((), wait) = tokio::join!(pester, honest);
    let copies = network.carriers[0].figures().bytes_sent as usize / MB;
    println!("{wait:?}, {copies} copies");
    assert!(wait < ms(1500) && network.bytes_sent()[0] < 60 * MB);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_unlogged_bytes_stays_under_the_cap_and_pushes_out_only_itself() {
    let network = Network::honest(4);
    let victim = |key: &Key| key.keepers(0, network.committee.seats()).contains(&1);
    let block = std::iter::repeat_with(|| network.block(0, 100)).find(|it| victim(&it.0)).unwrap();
    let keep = |(key, bytes)| {
        let part = Part { index: 0, path: Vec::new(), bytes };
        Message::Part { key, part, reason: Reason::ToKeep, holder: None }
    };
    forge(&network, 0, 1, &keep(block.clone()));
    let mut most = 0;
    for _ in 0..280 {
        (0..100).for_each(|_| forge(&network, 3, 1, &keep(network.block(0, 100))));
        sleep(ms(100)).await;
        most = most.max(network.carriers[1].figures().bytes_in_memory as usize);
    }
    assert!((MOST_STOCK_BYTES / 8 * 7..=MOST_STOCK_BYTES).contains(&most), "{most}");
    assert_eq!(network.fetch([1], &block, Purpose::Client).await, [Duration::ZERO]);
    sleep(secs(35)).await;
    assert_eq!(network.carriers[1].figures().bytes_in_memory, 0);
}

/// It is full until that time.
struct FullDisk(Arc<dyn Folder>, Instant);

impl Folder for FullDisk {
    fn has(&self, key: &Key) -> bool {
        self.0.has(key)
    }

    fn is_loose(&self, key: &Key) -> bool {
        self.0.is_loose(key)
    }

    fn read(&self, key: Key) -> Later<Option<Bytes>> {
        self.0.read(key)
    }

    fn write(&self, key: Key, bytes: Bytes) -> Later<io::Result<()>> {
        match Instant::now() < self.1 {
            true => Box::pin(ready(Err(io::ErrorKind::StorageFull.into()))),
            false => self.0.write(key, bytes),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lane_gets_no_bytes_that_its_folder_could_not_keep() {
    let until = Instant::now() + secs(10);
    let network = Network::new(4, |_| None, |_, folder| Arc::new(FullDisk(folder, until)));
    let block = network.block(0, MB);
    network.submit(0, &block);
    let (lane, client) = tokio::join!(
        network.fetch([1], &block, Purpose::Run),
        network.fetch([1], &block, Purpose::Client)
    );
    assert!(client[0] < secs(2) && (secs(10)..secs(12)).contains(&lane[0]));
}
